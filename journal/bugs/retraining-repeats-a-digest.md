# Training after a rollback gave a second anonymous report of the same weights

- **Found by:** a model tester's lead, then reproduced.
- **Symptom:** After `model rollback 0`, the same update gave version 3 the digest of version 1. Both anonymous reports had the statistics of
  `auc`, so their difference was the score of a member that evaluated only one.
- **Cause:** A publication's digest was compared only with that of its base.
- **Fix:** Once a deployment has had a restore or a replacement, it is compared with those of all retained versions, and sets `is_step_zero`.
- **Failed or rejected:** The archive has no index by digest. Repeating a version that is no longer retained, or an average, remains a case of
  [equal scores](equal-scores-give-new-member-score.md).
- **Cost:** One more metadata read per round in such deployments.
- **Replaced:** Since 0.5, [anonymous statistics](../anonymous-reports.md) use the published scores alone, and this rule is deleted.
- **Test:** `tests/rounds/test_visibility.py::test_unpublished_values_of_other_members_change_nothing`.
