# A connection was reset just after an old server began to forward

- **Found by:** one failure of `test_old_server_answers_only_administrators_about_the_move` on a loaded machine.
- **Symptom:** The TLS handshake was reset after the log said "forwarding to". Clients retry that.
- **Cause:** From reading, since it did not repeat: the forwarder shared the port with HTTP workers that were killed but had not exited.
- **Fix:** It first waits up to 5 s until no process listens there.
- **Cost:** Connections are refused during that wait.
- **Test:** `tests/admin/test_move_chains.py::test_forwarder_waits_until_the_workers_have_closed_the_port`
