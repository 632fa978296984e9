# A replaced machine could read metadata over an open connection

- **Found by:** a model tester.
- **Symptom:** After `cluster replace`, a connection that the old machine had opened to etcd kept working.
- **Cause:** etcd checks its revocation list only in a handshake.
- **Fix:** When the list grows, the supervisor resets every connection that etcd has accepted. Where the kernel forbids
  that, the servers restart etcd, 5 s apart.
- **Cost:** Requests in progress are retried once per replacement.
- **Test:** `tests/supervisor/test_replacement_announcements.py`,
  `test_open_etcd_connection_of_a_replaced_machine_is_ended`.
