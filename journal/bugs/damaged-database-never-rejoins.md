# A server on whose database etcd kept crashing never rejoined

- **Found by:** a model tester of the core. Its script is lost, and the test reconstructs the case.
- **Symptom:** After one flipped bit in the revision of a key, etcd exited at each read of that key, and was restarted for ever.
- **Cause:** Its message, `range failed to find revision pair`, did not count as damage. The comparison read the same key, so it
  never had a result.
- **Fix:** The message counts, and the [structural check](lost-key-outvotes-intact-server.md) finds such damage before etcd starts.
- **Also tried:** On 3.4.23 and 3.5.16, 15 and 17 single flips in the buckets `meta`, `members`, `cluster`, `auth` and `key`.
  Each time the server rejoined or continued within 5 s.
- **Cost:** None.
- **Test:** `tests/supervisor/test_malformed_databases.py`, `test_database_on_which_a_read_crashes_etcd_is_replaced`.
  Without the fix it fails on 3.4.23, and passes on 3.5.16. The symptom and cause are inferred from the fix.
