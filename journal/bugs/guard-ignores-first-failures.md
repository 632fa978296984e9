# The guard ignored members whose first evaluation failed

- **Found by:** a model tester of aggregation.
- **How it showed:** A lone first member broke version 1. Nine members joined, and their evaluations failed for 40
  versions with no restore.
- **Cause:** Failures were a part of the loss comparison, which needs a finite reference loss from each member.
- **Fix:** `policies/failures.py` records failures apart from losses, and decides this kind of restore alone, with the
  same quorum. A member is exempt once it fails on the good or restored version, or has failed for ten versions, so
  members whose own data is broken do not keep causing restores.
- **Cost:** A majority of new members whose evaluations fail on any weights causes a restore before it is exempt; a few,
  if it never evaluates the restored version.
- **Test:** `tests/aggregation/test_failed_evaluations.py`.
