# member.sh took a proxy's page for an acknowledgement

- **Found by:** a model tester of the member's client.
- **How it showed:** After a sign-in page with status 200, it exited with 0, and nothing was admitted.
- **Cause:** Any 2xx status counted as success.
- **Fix:** Each response must have the form of its route. Otherwise the other servers are tried, and the script fails
  and quotes the page.
- **Cost:** None.
- **Test:** `tests/examples/test_curl_faults.py`.
