# A server that could not write shards stayed healthy

**Found by.** A model tester of access control.

**How it showed.** With a read-only `shards-v1`, every upload failed while the status said `healthy` and
`is_accepting_updates`. The member's error had the server's path.

**Cause.** The disk probe rewrote one existing file in another directory.

**Fix.** A second probe creates an anonymous file in each directory of shards and caches, which also finds exhausted
inodes and a wrong owner. A failure is `disk_failing`, and counts against `is_accepting_updates`. The errors of shard
writes omit the path.

**Cost.** Eight anonymous files a second.

**Test.**
`tests/server/test_unusable_directories.py::test_server_that_cannot_write_shards_does_not_claim_to_accept_updates`.
