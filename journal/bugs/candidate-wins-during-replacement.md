# The old model's candidate won during a replacement

- **Found by:** a model tester that checked a record of requests against the promises
- **Symptom:** It was released after `model replace` had printed `Stored`.
- **Cause:** Only the replacement's publication withdrew it.
- **Fix:** The request withdraws it.
- **Cost:** None.
- **Test:** `tests/releases/test_pending_requests.py`,
  `test_replacement_withdraws_the_candidate_and_cannot_be_rejected`.
