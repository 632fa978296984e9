# A proxy's permanent refusal was retried without limit

- **Found by:** a model tester of the member's client.
- **How it showed:** A redirect of CONNECT, or a 413 while one server was down, raised no `ProxyError`.
- **Cause:** CONNECT's status was not classified, and the error needed a refusal from every server.
- **Fix:** CONNECT's status is classified like any other. The error is raised once a majority of the URLs have refused
  and the rest are down. Raising when every ready server has refused would let one misconfigured URL end a loop during a
  brief outage.
- **Cost:** None.
- **Test:** `tests/client/test_client_retries.py`.
