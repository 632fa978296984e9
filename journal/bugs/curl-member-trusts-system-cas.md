# member.sh sent the credential to any server that a system CA had signed

- **Found by:** a model tester of the member's client.
- **How it showed:** A mock server with a certificate of a system CA received the `Authorization` header.
- **Cause:** `--cacert` replaces curl's CA file, but not its CA directory.
- **Fix:** `--capath` names an empty directory. With `trust_system_certificates`, an unknown CA is tried again with
  curl's defaults. The script has no state, and still ignores `revoked_serials`.
- **Cost:** A kit behind a proxy with a public certificate needs the documented `trust_system_certificates`.
- **Test:** `tests/examples/test_curl_faults.py`.
