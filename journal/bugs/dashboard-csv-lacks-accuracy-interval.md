# The CSV lacked an interval that the page showed

- **Found by:** a model tester of the dashboard, in Chromium
- **Symptom:** A member without a confusion matrix had the interval of its accuracy on Members, and none in the file.
- **Cause:** The file had only the interval of the selected score.
- **Fix:** With balanced accuracy, it also has `accuracy_low` and `accuracy_high`.
- **Cost:** Two more columns, before `last_known_version`.
- **Test:** `tests/dashboard/test_dashboard_member_changes.py`, `test_csv_has_the_interval_of_a_member_without_a_confusion_matrix`.
