# The campaigns counted a restore as a stall

- **Found by:** the traces of the [stalls on saturated cores](stalls-on-saturated-cores.md).
- **Symptom:** Long after its fault had been handled, a campaign measured a stall of 12.8 s, although a version was published every 4 s. On overloaded cores with two full disks, it measured 23.7 s.
- **Cause:** The workload's losing candidates restore the release, near version 27. That round applies no update, and nor does the next if all its bases are discarded. Only versions with an update
  counted, so the limit of 15 s applied to three rounds, which the manual requires, and to any fault that fell into them.
- **Fix:** A restore and its one successor count, if the version before the restore applied an update. A chain of restores or of empty versions is still a stall, and so are 15 s without a version
  before, between or after those two. The limit is unchanged.
- **Cost:** Around one restore, up to 45 s may now pass between two versions that apply updates, instead of 15 s. Any restore counts; the replay checks that it was justified.
- **Test:** `tests/verification/test_history_checks.py::test_only_a_single_restore_and_its_successor_count_as_progress`.
