# `model release VERSION` did not restart the margin for absent members

- **Found by:** a model tester's lead, then reproduced.
- **Symptom:** After the latest version was released, a better candidate lost to a margin for forgetting that preceded that release.
- **Cause:** Only the release of a candidate recorded the members' counts of missed candidates.
- **Fix:** The release of a version records the current counts if it is no older than the last candidate, or else those of a winner that it follows.
- **Failed or rejected:** The counts at older versions are not stored. Restarting the margin for them would drop it for the forgetting since, so they leave it unchanged.
- **Cost:** None. Automatic decisions do not change.
- **Test:** `tests/releases/test_manual_absence_margin.py::test_release_of_a_recent_version_restarts_the_margin`
