# Weights that a group had refused won as soon as that group missed one candidate

- **Found by:** a model tester of the clients, on a real server.
- **Symptom:** A candidate took ten of 60 members from an AUC of 90 to 60, and lost. They missed the next one, of nearly the same weights, which won. The release listed nobody, and their loaders accepted it.
- **Cause:** A decision kept nothing of a lost candidate's falls, and the margin for absent members is zero at first for those above the median.
- **Fix:** `ReleaseState.refused_falls` keeps each clear fall on a lost candidate unless the median fell by a clear change too. It ends when the member evaluates another candidate, when all training since the release is discarded, or with a release that lists the member.
  Over k such members use the three delays of rule 5. The next winner lists all of them, so their loaders refuse it.
- **First attempt:** It required a median gain of at least 0. In a review, 28 of the other 50 members lost about a point, so nothing was kept, and the worst 10% went from 74 to 59 again.
  The restore of a backup also dropped the falls, since it renumbers the release.
- **Second attempt:** Every release and rollback ended the falls. A review found that the refused training then won unlisted after the approval of an earlier winner, the release of a version, or a rollback by one version.
  `drop_discarded_falls` now follows the lineage, and an administrator's release of the refused training lists the members.
- **Not chosen:** Refusing until they return. An absence of days would then stop the releases of all present members, on the evidence of one old candidate.
- **Cost:** Up to three candidates' delay. A member can be listed although the winner has recovered, until it evaluates another winner. The decision state has one more field.
- **Limit:** A fall that is clear [only for a group](group-of-small-members-falls.md) is not kept.
- **Test:** `tests/aggregation/test_refused_falls.py`, `test_restore_keeps_the_falls_on_lost_candidates`, `test_administrators_release_lists_or_keeps_a_fall_unless_its_training_is_discarded`.
