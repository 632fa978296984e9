# The round before a rollback committed without scores (fixed)

- **Found by:** a review of the promises, against P5.
- **Cause:** A pending rollback or model replacement committed the published round, even if no member had evaluated it.
- **First fix, incomplete:** The rollback waited up to 10 s for an evaluation. We concluded that no complete fix exists, because only members
  can measure a version. That overlooked that P1 allows a round to end without committing.
- **Fix:** The round is aborted (`rounds/aborts.py`). Its updates are rejected, and its version can be neither released nor restored.
  A rollback to the latest version is refused until that has scores, since it would abort its own target. We first refused its release too,
  which broke the documented release of a version before its evaluations arrive.
- **A round that has already closed** would add its step to the rejected updates, and so would a rollback that `cluster reject-round` cancels.
  Either restores the version before the aborted one instead. Aborting every descendant was not chosen: after a cancelled rollback,
  no round would ever commit.
- **A replacement** does not wait for scores, because it may correct a model that no member can load. Its file may derive from the aborted
  version, but no update can be applied twice: the new model refuses every earlier base version.
- **Cost:** The members' work on one round, which the rollback discards anyway.
- **Tests:** `tests/coordinator/test_broken_versions.py`, and the check `P1.aborted` of `layerfair verify`.
