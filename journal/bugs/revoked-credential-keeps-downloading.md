# Downloads continued after a revocation

**Found by** a model tester of access control, who read 100 MB from each of three responses 15 s after revoking their credentials.

**Cause.** A credential was checked only when its request began.

**Fix.** While any handler sends a response, the credential is authenticated every 2 s, and the connection is aborted if that fails.
Without metadata, a transfer goes on for 20 s: aborting at the first slow read would cut off every download at the peak.

**Cost.** One batched metadata read per download every 2 s. A server that is cut off ends its downloads, and clients resume elsewhere.

**Test.** `tests/server/test_revoked_downloads.py`
