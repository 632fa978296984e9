# A retired model served weights with rejected updates

**Found by.** A review. The candidate was found by reading the code for the same cause.

**How it showed.** An administrator released an uncommitted version, then an earlier one, and retired the model. Members could still download
the first release by its number, although its updates' receipts said `rejected`. They could also download the open candidate of that version.

**Cause.** The retirement checked only the current release.

**Fix.** It deletes the records of superseded releases that include uncommitted updates, and drops the candidates. A release of a round that
was aborted earlier stays, as in an active model.

**Cost.** The dropped candidate gets no report.

**Test.** `tests/models/test_named_models.py::test_retired_model_serves_no_weights_with_rejected_updates_to_members` and `test_retired_model_has_no_open_candidate`.
