# member.sh ignored revoked certificates

- **Found by:** a model tester of the member's client.
- **How it showed:** The script sent its credential to a replaced machine that still answered at a URL of the kit.
- **Cause:** The script kept no state, and curl cannot compare a certificate's serial before it sends a request.
- **Fix:** It saves the status's `revoked_serials`. Once there are any, it first reads the verified certificate without a credential, and then pins
  that key for the request. Like the Python client, it must learn of a revocation from another server first.
- **Cost:** One more status request per run. After a replacement: one more connection per request, and `openssl`. Before curl 7.88,
  `openssl` reads the certificate, which does not work through an outbound proxy.
- **Test:** `tests/examples/test_curl_faults.py::test_a_revoked_certificate_gets_no_credential`
