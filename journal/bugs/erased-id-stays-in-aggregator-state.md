# An erased ID stayed in the aggregator's state, or blocked its erasure

- **Found by:** model testers of the operator's commands and of several models.
- **Symptom:** A finished erasure left the ID in a BatchNorm model's checkpoint. After `models add --with-history`, an
  erasure never finished.
- **Cause:** A round, `select_history` and the eraser each listed the state's per-member fields, and each omitted
  others.
- **Fix:** `aggregation/member_state.py` has the only list. Each round also drops the state of IDs that the model no
  longer lists, without naming them, which repairs existing checkpoints. A revocation now writes only to the models for
  which the member is eligible.
- **Rejected:** Adding those IDs to the round's removed members would name an erased member in a new report.
- **Test:** `tests/aggregation/test_member_state.py`, `tests/coordinator/test_erased_records.py` and
  `test_revocation_is_not_named_in_a_model_that_excludes_the_member`.
