# `model replace` took twice `evaluation_timeout`

- **Found by:** a model tester of the operator's tools
- **Symptom:** With a closed round before it, the replacement took 40 s at a timeout of 20 s.
- **Cause:** Each version's wait began at its own publication.
- **Fix:** The versions before a replacement share one timeout, from its request.
- **Cost:** The second of those versions has less time to be evaluated.
- **Test:** `tests/rounds/test_schedule.py`, `test_versions_before_a_replacement_share_one_timeout`.
