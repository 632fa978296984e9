# A disk of the documented size filled for good

**Found by.** A model tester of scale.

**How it showed.** With ten retained versions of a 100 MB model, every upload got 507 after version 8, with half of the
disk free.

**Cause.** The server reserves eight copies of the model, and the formula allowed five. It also omitted the model cache,
the momentum and etcd.

**Fix.** The formula was wrong, so the documents changed: they now allow 20 copies and list the other uses. The 507
response and `disk_full` state the real threshold. The reserve stays: with a largest minority down, a round writes that
much.

**Cost.** The documented size grows by 11 copies of the model. A disk sized by the old formula must grow.

**Test.** `tests/storage/test_disk_space.py::test_rounds_and_releases_continue_on_a_disk_of_the_documented_size` checks
the new formula. It passes on the old code too.
