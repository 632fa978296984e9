# With members that run from cron, BatchNorm statistics were those of the fastest member

**Found by** a model tester of the fixes to the policy. The first update closed an overdue round alone, and its change excluded
the four that followed, in every job.

The cause, fix, cost and tests are those of [late-group-never-shapes-buffers](late-group-never-shapes-buffers.md). In the tester's
case, `running_mean` fell from 8 to 1.92 in eight jobs, and now ends at 6.32.

The rule of [three-groups-lock-buffers](three-groups-lock-buffers.md) has since replaced this fix.
