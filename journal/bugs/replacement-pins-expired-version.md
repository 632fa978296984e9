# `model replace` failed with "version N is no longer retained"

- **Found by:** a model tester, under load
- **Symptom:** The replacement was refused, although it names no version.
- **Cause:** The best version, which it pins, expired between its selection and the transaction.
- **Fix:** The server selects the best version again.
- **Rejected:** Retrying after the action's 404: refusals are recorded by request ID, so the loop never ended.
- **Cost:** None.
- **Test:** `tests/releases/test_pending_requests.py`, `test_replacement_succeeds_if_the_best_version_expires_first`.
