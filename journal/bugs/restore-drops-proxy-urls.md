# A restore or move dropped a reverse proxy from the kits

- **Found by:** a model tester of the operator's tools.
- **Symptom:** The new kits had the servers' own URLs, and no `trust_system_certificates`.
- **Cause:** Every kit was written anew from the servers' addresses.
- **Fix:** Kits are copied, and only URLs of the old servers are replaced. The administrator kit still gets the servers'
  URLs, since the proxy's configuration is taken from it.
- **Cost:** None.
- **Test:** `tests/admin/test_restore_records.py::test_kits_keep_a_reverse_proxy_through_rotation_and_restore`
