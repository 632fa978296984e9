# A rejected round still replaced the model

- **Found by:** a model tester that checked histories of requests
- **Symptom:** `cluster reject-round` promised unchanged weights, and the replacement was published.
- **Cause:** The action did not read the pending replacement.
- **Fix:** It refuses that round with 409.
- **Cost:** None.
- **Test:** `tests/releases/test_pending_requests.py`,
  `test_replacement_withdraws_the_candidate_and_cannot_be_rejected`.
