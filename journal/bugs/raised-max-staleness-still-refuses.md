# An update within a raised `max_staleness` got 410

- **Found by:** a model tester of the servers
- **Symptom:** The member loop dropped the update, because the report of its base was final.
- **Cause:** Admission needed the digest's key, which archiving had deleted under the earlier setting.
- **Fix:** It checks the digest against the retained version, and stores no evaluation. An expired base gets
  `stale_update`.
- **Cost:** One more key in each admission's read.
- **Test:** `tests/rounds/test_raised_staleness.py`.
