# etcd 3.5's gRPC warnings were logged as errors

- **Found by:** a model tester.
- **Symptom:** A restart, or a request that timed out, logged errors such as `WARNING: [core] ... transport is closing`.
- **Cause:** The filter expected `WARNING: ` at the start of a line, as in etcd 3.4. In 3.5, the time comes first.
- **Fix:** Both formats are logged at the debug level.
- **Cost:** None.
- **Test:** `tests/server/test_server_log.py`, `test_grpc_warnings_are_not_logged_as_errors`.
