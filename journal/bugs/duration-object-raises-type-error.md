# A duration in a DataFrame's object column raised `TypeError`

- **Found by:** a review of the change that reads such a column's numbers exactly.
- **Symptom:** An `np.timedelta64` in a numeric column raised `TypeError` instead of a refusal with its row. One in nanoseconds was read as a number.
- **Cause:** NumPy registers that type as an integer.
- **Fix:** It is read as text, and so refused.
- **Test:** `test_duration_in_an_object_column_is_refused`.
