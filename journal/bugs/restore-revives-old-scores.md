# After a restore, reports counted scores of a replaced model

- **Found by:** a model tester of the operator's tools.
- **Symptom:** An absent member's 99% on a replaced model returned to the headline.
- **Cause:** The renumbered, uncommitted round had no previous round, which was taken for the start of training.
- **Fix:** Last known scores skip discarded and replaced versions. The renumbered round also carries the previous
  round's scores, without which a member whose latest evaluation was discarded lost its earlier one.
- **Cost:** One more copy of the scores in that round's record.
- **Test:** `tests/admin/test_restored_history.py::test_uncommitted_round_keeps_the_last_known_scores`
