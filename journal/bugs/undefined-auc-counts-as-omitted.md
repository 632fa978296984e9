# Flower members without held-out fraud replaced the AUC by the accuracy

- **Found by:** A tester of the members' clients.
- **Symptom:** Five of nine clients returned an AUC of NaN. The headline was an accuracy of 98.9%, while one member had an AUC of 55%.
- **Cause:** Only a confusion matrix marked rows of one class, which Flower cannot send. The NaN was dropped, so those members seemed to omit the AUC.
- **Fix:** Without a matrix, a ranking metric of NaN beside a finite loss is sent with a matrix of one class, from which no score follows. Released servers accept it.
- **Remaining:** A client that omits the key for such rows still counts as one that does not compute the AUC. See [the later fix](auc-noise-without-matrix.md) for that and for an AUC of 0.
- **Test:** `test_an_undefined_auc_marks_rows_of_one_class`.
