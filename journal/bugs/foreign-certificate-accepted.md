# Another deployment's `server.pem` replaced the working certificate

**Found by** a model tester of access control.

**Cause.** `server --check` and the reload only checked that the file loads.

**Fix.** Both verify the issuer, the host and the expiry. A running server keeps its certificate, and is `degraded` until the
file is corrected.

**Cost.** A server whose `host` is not in its certificate no longer starts.

**Tests.** `tests/tls/test_unusable_certificates.py`
