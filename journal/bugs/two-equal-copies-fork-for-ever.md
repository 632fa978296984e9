# Two equal damaged databases of five were never repaired

- **Found by:** a model tester of the core. Its script is lost, and the test reconstructs the case.
- **Symptom:** Two servers kept answering with other data than the remaining three.
- **Cause:** A comparison ended at the first equal peer, and a snapshot gives a damaged database one.
- **Fix:** It ends once a majority is equal, or all voters were asked. A minority from which a peer differs is disputed, and
  rejoins if a majority agrees on another database.
- **Cost:** With five servers, two pairs of hashes for each comparison instead of one.
- **Test:** `tests/supervisor/test_malformed_databases.py`, `test_two_equal_databases_of_five_are_outvoted`.
