# An evaluation without an accuracy erased the last known one

- **Found by:** a model tester that checked a record of requests against the promises
- **Symptom:** The worst 10% rose from 40% to 80% when the worst member sent only a loss.
- **Cause:** Any evaluation replaced all last known scores.
- **Fix:** Each score is merged separately. A member keeps at most 32 named scores.
- **Rejected:** Keeping a score that all members have stopped sending, which froze the headline for ever.
- **Cost:** A score that only some members stop sending stays in `all_members` with their old values.
- **Test:** `tests/rounds/test_last_known_scores.py`, `test_omitted_scores_keep_their_last_known_values`.
