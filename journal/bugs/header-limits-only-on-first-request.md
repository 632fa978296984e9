# The header's limits applied only to a connection's first request

**Found by** a model tester of the clients and the HTTP API: 20 connections of one member took 600 MB.

**Cause.** The acceptor enforces the limits, and hands the connection to aiohttp after the first header.

**Fix.** The public ports' protocol counts the bytes and the time between a body's end and the next complete header.

**Cost.** It uses protected attributes of aiohttp's `RequestHandler`. Bytes that arrive in one read with the previous request
are not counted, which adds at most 256 KiB to the limit.

**Tests.** `test_later_header_is_cut_off_at_the_size_limit` and `test_unfinished_later_header_times_out` in
`tests/server/test_malformed_headers.py`
