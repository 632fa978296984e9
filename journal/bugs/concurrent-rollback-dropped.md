# One of two overlapping rollbacks was dropped

- **Found by:** a model tester of access control
- **Symptom:** Both were confirmed and audited, and only one was published.
- **Cause:** The second overwrote the pending key.
- **Fix:** It gets 409.
- **Cost:** None.
- **Test:** `tests/releases/test_pending_requests.py`, `test_pending_rollback_refuses_another`.
