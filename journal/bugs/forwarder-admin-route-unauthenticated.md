# An old server answered the move's route for any credential

- **Found by:** a model tester of access control.
- **Symptom:** After a move, `PUT /v1/admin/moves/ID` returned 200 to members and unknown credentials.
- **Cause:** The forwarder answered it without authentication, because the new servers cannot check a credential before
  they are opened.
- **Fix:** The forwarder saves the hashes of the administrators at the seal. It answers only them, and only while no new
  server is ready; it forwards every other request.
- **Cost:** While no new server is ready, an administrator who was revoked after the move can read its ID and URLs. So
  can anyone, on a server that 0.3 made a forwarder or whose disk was full then.
- **Test:** `tests/admin/test_move_chains.py::test_old_server_answers_only_administrators_about_the_move`
