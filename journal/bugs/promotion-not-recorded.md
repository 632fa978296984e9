# Neither the model card nor the audit log named a promotion

**Found by.** It was among the known issues.

**How it showed.** Both said only that an administrator had released a version.

**Cause.** `models promote` sent an ordinary replacement and release.

**Fix.** The release request carries the challenger's name and the comparison that the command printed. The servers cannot compute it then, since
either release may have changed during the replacement. The scores are removed from the reason in anonymous reports, as the worst 10% can be one member.

**Cost.** The recorded comparison is the administrator's statement.

**Test.** `tests/models/test_challengers.py::test_model_card_and_audit_log_name_a_promotion_and_its_scores`.
