# Servers with expired certificates stayed `healthy`

**Found by** a model tester of access control. The status said "1 more may fail", and after that failure no member could connect.

**Cause.** Heartbeats use connections from before the expiry, and no health check looked at the certificate.

**Fix.** A server has the problem `unreachable` while its loaded certificate is expired or its `server.pem` is refused. etcd and
each new worker read that file, so a refused one is a fault too. The code is an existing one, because older commands validate it.
The server keeps running, since its clock may be wrong.

**Cost.** None measured.

**Test.** `tests/tls/test_unusable_certificates.py::test_server_whose_certificate_expires_is_degraded_until_a_renewal`
