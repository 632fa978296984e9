# A stand-in trained the model back to a release that a rollback had discarded

- **Found by:** a tester of several models.
- **How it showed:** With manual approval, a release had learned two members' wrong labels. After `model rollback` and, 3 s later, `model release`, 99% of their targets had the
  wrong class, and their accuracy fell from 86% to 57%. Withdrawing a release with `model release EARLIER` kept its targets too.
- **Cause:** The rollback deleted the targets once. The discarded release was still current, so the worker computed them again.
- **Fix:** `are_targets_valid` is tested whenever targets are computed, stored or read, on the servers and in `FairAggregator`. The latest version must descend from their release,
  and the current release must not be of an earlier version. The deletion by a rollback, and its fence against workers, are gone.
- **Cost:** If the regression guard restores a version before the current release's, that release's targets are dropped too. Their members have no stand-in until the next release, or
  until training returns to that one. A stand-in that was computed before a withdrawal can still count in the next round.
- **Tests:** `test_no_stand_in_preserves_a_discarded_release_that_awaits_its_successor` and `test_release_of_an_earlier_version_drops_the_targets_of_the_withdrawn_one`.
