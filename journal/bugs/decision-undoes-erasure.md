# A stalled decision could write an erased member's ID back

- **Found by:** a model tester of the core, by reading the code.
- **Symptom:** A decision or release that was planned before an erasure, and committed after it, would restore the ID in the decision state.
- **Cause:** Its transaction rewrote that state, but compared only the record of the releases, which an erasure does not change.
- **Fix:** It compares both.
- **Test:** `test_change_does_not_undo_an_erasure_in_the_decision_state`.
