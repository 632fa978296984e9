# Some refusals were plain text, and two conditional requests differed from RFC 9110

**Found by** a model tester of the clients and the HTTP API.

**Cause.** aiohttp refuses malformed headers and unknown `Expect` values before any middleware, and parses only the first line of
`If-Match` and `If-None-Match`. `Range` was applied to HEAD.

**Fix.** The public ports' protocol returns problem details. The lines of a precondition are joined, and only GET has ranges.

**Cost.** An unknown `Expect` gets 400 instead of 417.

**Tests.** `tests/server/test_malformed_headers.py`
