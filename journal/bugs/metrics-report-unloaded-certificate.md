# `/metrics` reported a certificate that was not in use, or failed

**Found by** a model tester of access control, who copied `server.pem` incompletely.

**Cause.** Each scrape parsed the file.

**Fix.** Each process records the expiry time of the certificate that it has loaded, at no cost.

**Test.** `tests/tls/test_unusable_certificates.py::test_unusable_file_is_refused_and_reported`
