# `move finish` never ended after its source was restored

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The command polled for ever in the state `copying`.
- **Cause:** The restored deployment started the move again, while the new servers held the lost deployment's sealed
  snapshot.
- **Fix:** A move's requests carry the old deployment's ID, and any other deployment refuses them. Each batch of
  metadata also stores its snapshot's digest, and the new servers refuse another snapshot, which covers moves that 0.3
  prepared.
- **Rejected:** Only ending the loop would have opened a mixture of two snapshots.
- **Cost:** A move must be prepared again after any restore, even if nothing was copied.
- **Test:** `tests/admin/test_move_chains.py::test_move_is_refused_after_its_source_was_restored` and
  `test_two_snapshots_are_never_mixed`
