# One of two equally late groups never contributed to BatchNorm statistics

**Found by** a model tester of the fixes to the policy. The fix for [late-updates-diverge-buffers](late-updates-diverge-buffers.md)
caused it.

**Symptom.** Two groups with feature means of 0 and 10 uploaded in turn, each one version late. `running_mean` went from 5 to 0.07.

**Cause.** The first group's change always fell between the second group's download and upload, which excluded the latter.

**Fix.** If most of a round's updates are excluded, the buffer is held in that round and the next. Groups that take d + 1 rounds
then change it every d + 2 rounds, and so in turn. A punctual minority no longer excludes a late majority either.

**Cost.** Buffers change less often when most updates are late. A late minority in every round is still excluded. Including it
needs the buffers of every base version, which the servers do not keep.

**Tests.** `test_groups_that_upload_in_turn_all_contribute_to_a_buffer` and
`test_punctual_minority_does_not_exclude_a_late_majority_from_a_buffer` in `tests/aggregation/test_buffer_averages.py`

The rule of [three-groups-lock-buffers](three-groups-lock-buffers.md) has since replaced this fix.
