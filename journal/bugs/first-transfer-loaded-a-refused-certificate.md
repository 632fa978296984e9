# A process's first transfer loaded a refused certificate

- **Found by:** A review of the transfers between servers.
- **Symptom:** While the certificate file was invalid, a running process that had not yet transferred a shard could transfer none.
  A compute worker's first transfer can be long after its start, when another server fails.
- **Cause:** The TLS context of `rpc/streams.py` was created at its first use, from the file, and without the checks of `reload_certificates`.
- **Fix:** It is created with the client, like that of HTTP.
- **Test:** `test_first_transfer_does_not_load_a_refused_certificate_file` in `tests/rpc/test_streams.py`
