# With three or more successive groups, BatchNorm statistics become those of the second group alone (open)

- **Found by:** a model tester of the fixes. No fix has been attempted, and it has no test yet.
- **Steps:** Members start together (cron) from the latest version, and finish in three successive rounds. The groups' feature
  means are 10, 0 and 10. `running_mean` by job: 7.67, 5.37, 3.76, ... 0.31, instead of 6.67. In the control: 6.8.
  Two thirds of the members never count again, although each is the whole of its round (not the documented "late minority").
- **Cause:** `average_buffer`. Job 1: A changes the buffer, and B and C are late, which sets `were_most_late`. Every later job:
  A is held because C was late, B changes the buffer, and C is late again. This is a fixed point for any job that spans three or
  more rounds with updates; only two-round jobs alternate. With the defaults, the first update closes an overdue round alone,
  so it takes members that finish more than one round (10 minutes) after it.
- **Suggested fix (untested):** Make the hold's length vary, or hold until a member that was excluded is included; or weight a
  late update against the base's buffer values.
