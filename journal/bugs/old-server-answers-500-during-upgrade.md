# During a rolling upgrade from 0.3.0, the last old server can answer 500 (open)

- **Found by:** a model tester of recorded histories.
- **Symptom:** `GET /v1/model` got 500 instead of 503 once. It repeats if the old server's control process is paused.
- **Cause:** Between the migration and that server's exit, its HTTP workers read migrated values that they cannot decode.
- **No fix:** The released code cannot be changed, and the migration cannot wait for a server that may be paused or cut off. Nothing is lost,
  and clients retry.
- **Test,** expected to fail: `tests/known_issues/test_open_server_bugs.py::test_last_server_of_the_previous_release_answers_503_before_it_exits`
