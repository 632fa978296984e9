# Rounds omitted two kinds of event

- **Found by:** a model tester of the dashboard, in Chromium
- **Symptom:** Revoking one member and adding a revoked one again in the same round showed no event, nor did a change of `report_visibility`.
- **Cause:** Events were derived from counts of members, whose changes cancelled. Rounds did not record that setting.
- **Fix:** A commit records `newly_revoked_member_count`, and `round_settings` includes `report_visibility`.
- **Cost:** Two more fields in reports. Earlier rounds lack them.
- **Test:** `tests/dashboard/test_dashboard_member_changes.py`, `test_revocation_is_marked_although_a_revoked_member_returns` and `test_changed_report_visibility_is_marked`.
