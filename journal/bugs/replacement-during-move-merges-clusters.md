# `move finish` reported success without copying

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After `cluster replace` during a move, the new servers joined the old etcd cluster, and the command found
  a published version there.
- **Cause:** Only revoked serial numbers separated the two deployments, and `is_open` meant that any version was
  published.
- **Fix:** Servers compare deployment IDs. `is_open` now requires this move's own activation record, and a published
  version without it is refused.
- **Cost:** None.
- **Test:** `tests/admin/test_move_chains.py::test_published_version_does_not_count_as_an_opened_move`
