# The dashboard showed one model's figures under another's name

- **Found by:** a model tester of the dashboard.
- **Symptom:** After the back button, the list kept the other model's name. After an outage it stayed hidden, and it
  missed added and retired models. An ineligible member saw "Health unknown". A candidate's report kept an erased ID,
  discarded rounds lost their marks after a replacement, and two models' CSV files had the same name.
- **Cause:** The list was loaded and set once. The candidate was cached for ever, and the status lists only the current
  model's discarded versions.
- **Fix:** The list is refreshed with the status, is set again when the page is shown, and always has the shown model. A
  refused model has its own notice with links. The candidate's report is refreshed, earlier models' discarded rounds
  follow from `restores`, and a file's name has the model.
- **Test:** `tests/dashboard/test_dashboard_models.py`.
