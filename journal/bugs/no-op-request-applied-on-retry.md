# A delayed duplicate of a request that changed nothing was applied

- **Found by:** a model tester of access control.
- **Symptom:** A delayed `model unpin` of an unpinned version arrived after `model pin`, and the version was deleted.
- **Cause:** A request ID was recorded only together with a change.
- **Fix:** Every outcome is recorded: a change, no change, and a refusal, whose duplicate could otherwise apply a
  rollback that the operator saw fail. A corrected request may reuse a refused one's ID. A move's requests are exempt,
  since later commands repeat their IDs and its state machine orders them.
- **Cost:** One metadata write and key for each such request, so it gets 503 while a move is sealed. A program that
  repeats a refused request needs a new `request_id`.
- **Test:** `tests/admin/test_request_retries.py`
