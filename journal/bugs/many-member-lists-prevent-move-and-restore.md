# Many models' member lists stranded a move and prevented every restore

- **Found by:** a model tester of the operator's commands.
- **Symptom:** With 33 models of 4,990 members each, an activated move answered 500 for ever, and a restore never became
  ready.
- **Cause:** The opening transaction has every model's record. Each was just under the size from which a value becomes
  an object, and together they exceeded 8 MiB.
- **Fix:** `LargeValueStore` also moves the next largest values into objects until the transaction fits. Its cache keeps
  up to 32 MiB, so that reading all records does not fetch them again.
- **Test:** `test_many_medium_values_fit_one_transaction`.
