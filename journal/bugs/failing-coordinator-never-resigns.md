# A coordinator that failed with several models kept its role

- **Found by:** a model tester of the core, and one of the metadata.
- **Symptom:** With crashing compute workers and two models, or with one model that it could not load, the coordinator
  stayed beside two healthy servers. No version was published in 90 s.
- **Cause:** Each failing model counted as publishing, which forbade the other's resignation, and after ten attempts
  none was allowed. A model that was not loaded, and errors of a close, commit or replacement, were not counted at all.
- **Fix:** Only an attempt without an earlier failure delays a resignation. All those failures count. In place of the
  limit on attempts, a server's terms get longer (0, 1, 4 and then 10 minutes) until the model publishes.
- **Rejected:** A fixed number of resignations can be used up by an outage of all servers, after which a faulty
  coordinator stays for ever.
- **Second tester:** Another model with rounds of 1 s restarted the wait with each attempt. A resignation now waits only for the attempts that
  were running when its cause began.
- **Second cause:** With that fix alone, the role moved but the first case still failed, twice: the next coordinator's stages waited in the
  queue of the crashing workers. A pool now fails its queued tasks when its last worker has failed, and a crash loop excludes the server.
- **Test:** `tests/models/test_failing_model.py` and `tests/processes/test_crash_loops.py`.
