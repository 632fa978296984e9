# During a rolling upgrade from 0.1.0, the last old server answers 500 (open)

**Found by** a model tester of the operator's tools. The manual promised 503. Nothing is lost, and clients retry both.

**Cause.** 0.1.0 does not watch the deployment's identity. The migration locks it out by writing records that it cannot
decode, and it does not handle that error.

**No fix.** The released code cannot be changed, and records that it could decode would let it act on migrated data.

**Test,** expected to fail: `tests/known_issues/test_open_server_bugs.py::test_last_server_of_the_first_release_answers_503`
