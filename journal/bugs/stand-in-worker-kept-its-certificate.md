# The coordinator's stand-in worker kept its first certificate

- **Found by:** A review of which processes apply a renewal.
- **Symptom:** The worker did not load a renewed certificate. Once the old one had expired or was revoked, it could reach no other server,
  and absent members had no stand-in until a restart or a failover. It also kept its connections to a replaced machine.
- **Cause:** It was the only process of a server that did not run `reload_certificates`.
- **Fix:** It runs that task.
- **Test:** `tests/stand_ins/test_worker_certificate.py`
