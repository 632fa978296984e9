# A new server at an old address kept an old server from starting

- **Found by:** a model tester of the operator's tools.
- **Symptom:** During a move, a restarted old server waited for ever for a peer that was up.
- **Cause:** Reports were keyed by the name in the reply, so the new server's refusal replaced its namesake's report.
- **Fix:** A report counts only with the status 200, the own deployment ID and the name of the server that was asked.
- **Cost:** None.
- **Test:** `tests/supervisor/test_foreign_deployments.py`, `test_report_from_the_address_of_another_server_is_ignored`.
