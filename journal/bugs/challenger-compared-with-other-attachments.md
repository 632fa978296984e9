# A champion was evaluated with its challenger's preprocessing

**Found by.** A tester who combined challengers with attachments.

**How it showed.** A challenger had the champion's tensors and another `preprocessing.json`. Its member loop evaluated both
releases on rows prepared with that file, so `models compare` showed a wrong score for the champion, and `models promote` relied on it.

**Cause.** The loop checked only that its module could load both releases.

**Fix.** It also requires that both releases have the challenger's latest attachments. Otherwise it names the files that differ, and
members call `compare_challenger`, as for other tensors.

**Cost.** Two requests for each comparison. A file that does not affect the inputs also stops the automatic comparison.

**Test.** `tests/models/test_challengers.py::test_member_loop_does_not_compare_releases_with_other_attachments`.
