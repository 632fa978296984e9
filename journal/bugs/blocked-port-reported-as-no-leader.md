# A blocked port was reported as a missing leader

- **Found by:** a model tester of the core.
- **Symptom:** With `supervisor_port` or `etcd_client_port` blocked between servers, `/readyz` said that etcd "has no leader or is
  catching up", while etcd had a leader and was current.
- **Cause:** That text covered every failed read. Reads have needed those two ports since peers
  [confirm](flipped-revision-acknowledges-lost-update.md) and [record](disk-reverted-within-a-record-votes.md) them.
- **Fix:** The store notes which of the two steps was unfinished when a request ended, and the problem names its port. The messages of
  a starting server name the ports too.
- **Rejected:** Reporting the read's error. If packets are dropped, the health probe's timeout cancels the read before it fails.
- **Cost:** None.
- **Test:** `tests/server/test_named_causes.py`, `test_readiness_names_a_blocked_port`.
