# `member rotate` refused a kit with a proxy's CA appended

- **Found by:** a model tester of the client.
- **Symptom:** The command said that the kit belonged to another deployment.
- **Cause:** The whole `ca.pem` was compared.
- **Fix:** Only the first certificate is compared, and a rewritten kit keeps the others.
- **Cost:** None.
- **Test:** `tests/admin/test_restore_records.py::test_kits_keep_a_reverse_proxy_through_rotation_and_restore`
