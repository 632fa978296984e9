# A proxy's JSON page counted as a saved evaluation

- **Found by:** a model tester of the member's client.
- **How it showed:** After status 200 with an error document, `submit_evaluation` returned, and `submit_update` raised
  `KeyError`.
- **Cause:** Any JSON was accepted.
- **Fix:** Evaluations require status 204, and other documents their identifying keys. A server's 204 has the header
  `Layerfair-Saved`. Without it, the status must be that of a server before 0.4.0.
- **Cost:** Against such a server, one more request per evaluation.
- **Test:** `tests/client/test_client_retries.py` and `tests/examples/test_curl_faults.py::test_the_204_of_a_proxy_saves_no_evaluation`.
