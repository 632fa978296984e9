# Labels entered the reference if `forward` had another name for them

- **Found by:** A tester of the members' clients.
- **Symptom:** With `forward(features, is_fraud=None)`, the reference had the labels' quantiles, and did not fit the program.
- **Cause:** Labels were recognized by five names.
- **Fix:** An optional parameter is sampled only if the evaluation fills it. If a call returns a loss, and none of its several inputs is known to be the labels,
  there is no reference unless the program has them all.
- **Tried:** Trusting the program alone silently dropped a real optional input, from which the program had not been inferred.
- **Test:** `test_labels_under_another_name_are_not_sent`.
