# A failover, a release or a round's close discarded the worker's finished work

- **Found by:** a tester of stand-ins at full size.
- **How it showed:** With 450 overdue members and the 100 MB model, nothing was stored for 1,023 s. A change of coordinator in that time lost all targets, and so did a new release.
  A close during the storing lost the result too. With 3,000 overdue members, no round ever had a stand-in.
- **Cause:** The worker computed all targets and the update before it stored anything. The servers accepted targets only of the current release, and only if no round had
  closed during the write. Nothing bounded a task, although a result is ignored after three versions.
- **Fix:** One `TaskRunner` serves the coordinator's worker and the operator's.
  - It stores each member's targets at once. The servers accept those of any retained, [valid](stand-in-restores-discarded-release.md) release, and compare only the reference.
  - The coordinator's worker repeats a write for up to 60 s while the cluster is unavailable.
  - Once a newer version is published, a task computes no more targets. It also adds no more members to the update, if it has half as many as the last one and all that
    got targets; after two versions, it stops regardless. The next task begins with the members that have waited longest.
- **Options, not built:** A limit from `round_seconds` would cut tasks short while rounds wait for updates. Without the minimum count, a task that starts just before a publication
  replaces a large result with a tiny one.
- **Cost:** A task that lasts over 1 s reads the latest version once a second, from the status if it runs on another machine. Members that it leaves out count as `worker_late`.
- **Tests:** `tests/stand_ins/test_task_runner.py` and `test_targets_of_an_earlier_release_are_stored_while_rounds_are_published`.
