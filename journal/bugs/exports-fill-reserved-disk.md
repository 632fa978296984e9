# Exporting retained versions filled the disk

**Found by.** A model tester of scale.

**How it showed.** Downloading 60 versions in turn used the whole reserve, and the next upload got 507.

**Cause.** Each export added a model to the cache, which was trimmed only after a publication or a minute.

**Fix.** An export first evicts the earlier exports that are not being read, and gets 507 if it would use the reserve.

**Cost.** A server with `disk_full` exports only the models that it has cached.

**Test.** `tests/storage/test_disk_space.py::test_exports_replace_each_other_and_leave_the_reserve_free`.
