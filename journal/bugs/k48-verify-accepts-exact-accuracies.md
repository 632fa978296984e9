# `verify` accepted anonymous reports with exact accuracies

- **Found by:** a model tester of access control
- **Symptom:** Histories with exact statistics and `loss_summary` passed.
- **Cause:** It checked only the distance to the exact value.
- **Fix:** It also requires rounding, a null `loss_summary`, and no recall or precision of a small group.
- **Cost:** None. It does not check the groups of named scores.
- **Test:** `tests/verification/test_disclosure_checks.py`.
