# The test of an unfenced coordinator sometimes recorded no fork

- **Found by:** a full test run on a busy machine
- **Symptom:** `test_checker_reports_exactly_the_planted_runs[unfenced_coordinator-planted]` had six other violations, but no
  `P4.fork`.
- **Cause:** The scenario, not the checker. The paused coordinator's late publication sets the latest version back, and the
  successor then publishes the later versions again with other digests. But if the successor's next publication, which is unfenced
  too, is in flight, it overwrites the late one at once. No version is published again, and only a request between the two sees a fork.
  With that order forced, the history had five other violations and a single response with a second digest, against over 90 without it.
  The original failure's history was not kept, so this is the likeliest cause rather than a proven one.
- **Second cause:** A control process that is blocked for 10 s is restarted, which drops the late transaction. With 20 s more of
  pause, the scenario timed out waiting for it.
- **Fix:** Training is paused around the late transaction. Before and after it, the scenario records the status until every closed round
  is published, so the last version is seen with both digests. The monitor's timeout is raised in this scenario. The assertions are unchanged.
- **Wrong guess:** that members can miss the versions that are published again. The final audit reads their reports.
- **Cost:** No round closes while the late transaction arrives, also in the control. Uploads continue.
- **Test:** that test, with its control.
