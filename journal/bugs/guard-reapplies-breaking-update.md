# After the guard reverted a breaking update, history applied it again

- **Found by:** a model tester that checked a record of requests against the promises.
- **How it showed:** One breaking update caused 13 restores in 40 rounds, and training reached 0.64 instead of 7.28.
- **Cause:** That of [rolled-back-update-applied-again](rolled-back-update-applied-again.md): the update's base was the
  good version, so every restore kept it.
- **Fix:** That of the other bug. Rollbacks, the guard and restores from a release share `discard_versions`.
- **Cost:** See the other bug.
- **Test:** `tests/aggregation/test_discarded_updates.py`.
