# A server's refusal of a HEAD request was blamed on a proxy

- **Symptom:** For a 503, `preflight` and the client said that "a proxy responded in place of layerfair".
- **Cause:** The client recognizes a server by the problem details in the body, and a response to HEAD has none.
- **Fix:** For HEAD, the content type `application/problem+json` identifies a server, and the status gives the generic code.
- **Test:** `tests/client/test_client_faulty_responses.py::test_refusal_of_a_head_request_is_attributed_to_its_sender`.
