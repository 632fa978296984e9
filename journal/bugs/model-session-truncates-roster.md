# A backup through a named model's session made a restore revoke the other members

- **Found by:** a model tester of the operator's commands.
- **Symptom:** After `create_backup` with a session of a model with one eligible member, a restore gave the other four
  members 401.
- **Cause:** `save_access_list` read the member list with the session's model prefix, so `roster.json` got that model's
  members and version.
- **Fix:** `AdminSession.get_member_list` always reads the default model's list. Erasures, invitations and approvals use
  it too.
- **Earlier rosters:** A second tester showed that a roster which 0.5.0 had truncated outranked every later one. A list of the latest deployment with
  more audit entries now replaces it, whatever its version.
- **Test:** `tests/admin/test_operator_directory.py`, `test_session_of_a_named_model_records_every_member`.
