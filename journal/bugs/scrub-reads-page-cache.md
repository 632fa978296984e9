# The scrub verified the page cache, not the disk

**Found by.** A model tester of disk faults.

**How it showed.** A bit that was flipped on the device was never found while the shard was cached. After a reboot and
the loss of one server, the version was lost.

**Cause.** The scrub used ordinary reads, and chunks are kept cached on purpose.

**Fix.** The scrub reads with `O_DIRECT`. Unlike eviction, that keeps the cached chunks, from which the repair can copy,
and works for memory-mapped files. A file system without `O_DIRECT` gets eviction.

**Cost.** Each scrub reads every shard from the device, at the existing limit of 50 MB/s.

**Test.** `tests/storage/test_shard_repair.py::test_scrub_finds_corruption_that_the_page_cache_hides`.
