# A healthy server with a damaged index page refused all uploads

**Found by.** A model tester of the storage layer.

**How it showed.** After one page was zeroed, the server answered every upload with 503, and stayed `healthy`.

**Cause.** The index was checked only at start-up.

**Fix.** A process that meets damage creates an empty replacement file, and asks its peers for receipts. The control
process fills that file from the archive and renames it. Other processes reconnect when the inode changes. The damaged
index stays until then, and answers what still verifies, because it may be the last copy of a lost segment. A rebuild
that keeps failing is `maintenance_failing`.

**Cost.** One `stat` call per lookup, and one per second.

**Test.** `tests/archive/test_damaged_index.py::test_running_server_rebuilds_a_damaged_index`.
