# An unused replacement could not be cancelled after a copy of the directory replaced that server

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `cluster replace --cancel` said that the unused machine had joined.
- **Cause:** Both had generation 1, and the command compared only generations.
- **Fix:** It compares the URL too.
- **Cost:** None.
- **Test:** `tests/supervisor/test_prepared_replacements.py::test_unused_replacement_with_the_running_generation_can_be_cancelled`
