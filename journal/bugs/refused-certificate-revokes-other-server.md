# A replacement revoked the certificate of another server

- **Found by:** a model tester of the operator's tools, in the fix of `replace-misses-renewed-certificate`.
- **Symptom:** server-1's `server.pem` was copied to server-3 by mistake, refused, and corrected. A later
  `cluster replace server-3` revoked server-1's certificate, so the new machine could not join.
- **Cause:** A server recorded the serial number of its file as used, although it had not loaded that file.
- **Fix:** It records the loaded certificate. Servers that share a host accept each other's certificates, so `cluster replace`
  also leaves out those that the directory issued to another server.
- **Cost:** The old machine may have a copy of the other server's key. Only a replacement of that server revokes it.
- **Test:** `test_refused_certificate_is_not_recorded_as_used` and `test_replacement_keeps_the_certificate_of_another_server_valid`
  in `tests/tls/test_certificate_revocation.py`
