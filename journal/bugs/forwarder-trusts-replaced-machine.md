# The forwarder sent members' credentials to a replaced machine

- **Found by:** a model developer, while fixing [its addresses](forwarder-ignores-replacements.md).
- **Symptom:** A server with a retired machine's certificate, at that machine's address, received forwarded requests.
- **Cause:** The forwarder knew only the old deployment's revocations, and has no credential to read the new one's status.
- **Fix:** The responses to its readiness requests list the revoked serial numbers. It saves them, and checks the peer's
  certificate before each request, also on a reused connection.
- **Cost:** None measured.
- **Test:** `tests/admin/test_move_chains.py::test_old_server_sends_no_credential_to_a_replaced_machine`
