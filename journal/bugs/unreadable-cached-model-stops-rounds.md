# A cached model that failed with EIO stopped the rounds

**Found by.** A model tester of disk faults.

**How it showed.** With one of three servers down and a bad sector in another's cached model, no version was published
and downloads had no body.

**Cause.** Only a wrong checksum evicted a cached file, and the read raised before it was compared.

**Fix.** The errors that show damage are treated like a wrong checksum. They also discard a partial upload.

**Cost.** None.

**Test.** `tests/storage/test_disk_space.py::test_cached_model_with_a_bad_sector_is_evicted`.
