# An update ID with a slash failed through nginx

- **Found by:** a model tester of the member's client.
- **How it showed:** `2027/01/08` got 404, and `x/../y` was acknowledged as `y`.
- **Cause:** nginx decodes and normalizes the path.
- **Fix:** The route accepts slashes, and the client repeats such an ID in the query, which takes precedence. An ID
  whose normalized path leaves the route, such as `../y`, is still refused through nginx.
- **Cost:** A new query parameter.
- **Test:** `tests/client/test_client_reverse_proxy.py`.
