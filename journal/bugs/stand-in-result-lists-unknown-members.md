# A stand-in's result could list members that do not exist

- **Found by:** an independent tester, as a lead.
- **Symptom:** A worker's result with 200,000 unknown `similar_member_ids` was stored. The IDs went into the reports, and rounds slowed from 0.3 s to over 2 s.
- **Cause:** `store_result` checked none of a result's four lists of IDs. An unknown ID in `summary.member_ids` also counted as a newly overdue member, since a replay knows no earlier age, and so added to the stand-in's weight.
- **Fix:** A result gets 422 if a list repeats an ID, or has one that is not enrolled for the model. The lists are not compared with the task, because a member may delete its reference while the worker runs.
- **Cost:** One read of the members' keys for each result.
- **Test:** `test_result_lists_only_enrolled_members_and_each_once` in `tests/stand_ins/test_reference_routes.py`.
