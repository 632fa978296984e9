# Open: member.sh ignores revoked certificates

- **Found by:** a model tester of the member's client.
- **How it showed:** By reading: the script sends its credential to a replaced machine that still answers at a URL of
  the kit.
- **Cause:** The script keeps no state, and curl cannot compare a certificate's serial before it sends a request.
- **Fix:** None. The Python client checks `revoked_serials`.
- **Cost:** None.
- **Test:** `tests/examples/test_curl_faults.py`.
