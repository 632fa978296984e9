# A restore changed the committed reports of a retired model

- **Found by:** a model tester of the operator's commands.
- **Symptom:** Revision 1 of a report had other members' scores, and a fairness score of 0.90 instead of 0.997.
- **Cause:** The metadata's revisions order unarchived evaluations, and the restore set them all to 0. Only active
  models' rounds are archived first.
- **Fix:** Each key keeps the revision that it has in the backup, as in a move.
- **Test:** `test_restore_keeps_the_report_revisions_of_a_retired_model`.
