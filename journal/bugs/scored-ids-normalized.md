# The scores' IDs differed from the table's

- **Symptom:** `scorer score --id-column` wrote `1.0` as `1` and `TRUE` as `true`, and merged spaces. Separately, `metro` and `Metro` were enrolled as two members.
- **Cause:** The IDs were read as categories. Member IDs were compared exactly.
- **Fix:** The cells are copied as they are. A new member ID must differ from the enrolled and invited ones in more than case; listed IDs are not checked again.
- **Failed or rejected:** The dashboard's `="007"` and `'=A1` keep text in a spreadsheet, but change the ID for a program that joins the scores with its table. No CSV does both,
  so `--output` also writes `.xlsx`, and CSV refuses an ID that is a formula.
- **Tests:** `tests/tables/test_identifiers.py`, `tests/admin/test_invitations.py::test_new_id_must_differ_from_the_others_in_more_than_case`.
