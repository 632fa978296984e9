# After a model replacement, absent members lost their stand-in, and nothing reported it

- **Found by:** a tester of several models. An earlier fault campaign had timed out after a replacement for the same reason.
- **How it showed:** Twelve rounds after a promotion, `stand_in_coverage` was null, although two members were still absent. Members also left the count when their history expired,
  when their last update was an outlier's, and when they had only evaluated. After a round without a step, the status had no counts.
- **Cause:** A replacement deleted all references and emptied the aggregator's state, and only members with an update's norm in that state could be overdue.
- **Fix:** The references stay, unless both models have a program and the inputs' names or shapes differ. For a member that the state lacks, the servers count the absence
  from its last evaluation or reference. Any member with a loss can be overdue, and one whose history has expired is counted as `expired`.
  The replacement fails running tasks, because an empty state no longer rejects the old model's stand-in.
- **Options:** A field of the aggregator's state would be one more input of a replay, and one more place to erase. The aggregator instead weights an unknown member as newly overdue.
- **Cost:** After a replacement, each publication and task reads the members' latest evaluations. Columns that keep their shape and change their meaning are not detected:
  the stand-in then preserves the new release on rows that the member does not have.
- **A wrong guess:** that an untrained replacement needs no rule. For a group absent from round 2 to 150, in eight runs, a stand-in changed its accuracy by +0.5 ± 2.0 points. But a reviewer's
  absent members shared the others' labelling rule, and it held them at 90.1% instead of 96.3%. Members that have not attended since a replacement now lose their stand-in, as `model_retrained`, while most
  members' losses are under half of their first ones on the new model. They then reach 95.6%. The ratio was not tuned. It misses an untrained model whose loss falls less, and ends the protection of a trained one whose loss halves, [unless the member had targets](replacement-during-drift-ends-stand-in.md).
- **Tests:** `tests/stand_ins/test_stand_in_lifetime.py`, `test_member_from_before_a_model_replacement_is_overdue_until_it_attends` and
  `test_member_that_only_evaluated_before_its_absence_is_overdue`. The campaigns with `--stand-ins` include replacements again.
