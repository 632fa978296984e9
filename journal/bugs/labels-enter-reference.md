# Labels entered the reference if `forward` had another name for them

- **Found by:** A tester of the members' clients.
- **Symptom:** With `forward(features, is_fraud=None)`, the reference had the labels' quantiles, and did not fit the program.
- **Cause:** Labels were recognized by five names.
- **Fix:** An optional parameter is sampled only if the model's program has it or, without a program, if the evaluation fills it.
- **Test:** `test_labels_under_another_name_are_not_sent`.
