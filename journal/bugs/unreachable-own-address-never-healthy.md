# A server that could not reach its own advertised address was `degraded`

- **Found by:** a model tester of the fixes for old and damaged disks.
- **Symptom:** Behind NAT without hairpinning, its database "cannot be compared with a peer's" after 5 minutes.
- **Cause:** It fetched its own database's hash through the advertised peer URL.
- **Fix:** It connects to the listening address, and verifies the certificate against the advertised host.
- **Cost:** None.
- **Test:** `tests/supervisor/test_unreachable_own_address.py`.
