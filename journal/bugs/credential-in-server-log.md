# A valid credential was written to the server's log

**Found by** a model tester of access control, whose `credential` file had a CRLF line ending.

**Cause.** aiohttp logs and returns its parser's message, which quotes the malformed header line.

**Fix.** The public ports answer such a request with fixed problem details, and log nothing. Redaction alone would miss a
quotation that starts inside the credential. The log's formatter redacts whole credentials too, since other errors quote paths.

**Cost.** The response does not say which line was malformed.

**Tests.** `tests/server/test_malformed_headers.py::test_refusal_has_problem_details_and_quotes_no_credential`,
`tests/server/test_server_log.py::test_log_has_no_credential_that_an_error_quotes`
