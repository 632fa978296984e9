# One flipped bit in the coordinator's metadata deleted an object everywhere

**Found by.** A model tester of the storage layer.

**How it showed.** After one bit of a pinned version's object ID was flipped in the coordinator's etcd database, every
server deleted that model within seconds.

**Cause.** Reachability was computed from one member's unverified values, and the deletion was replicated.

**Fix.** Values get a checksum of the key and the value, which both backends verify on every read. Old values are never
rewritten, because revisions order evaluations and bind large values to their owners. Checksums are written only after
the migration, or by the transactions that create a deployment, and never for the identity, which earlier releases must
read. In addition, retention, archiving, the archive's repair and each server's garbage collection delete nothing until
a second server has returned the same digest for the same ranges and revision. That covers old values, missing keys and
wrong revisions. The digest goes through the peer port, which checks the deployment and moves only 16 bytes.

**Cost.** 12 bytes per value, and one more read on a peer for each deletion. A single server with a corrupt value
answers 503 for it until it is rewritten or a backup is restored.

**Test.** `tests/metadata/test_value_checksums.py::test_corrupt_value_on_the_coordinator_releases_no_object`, with and
without a checksum, and the other tests of that file.
