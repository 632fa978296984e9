# A column of member counts was enrolled

- **Found by:** a model tester of access control.
- **Symptom:** With the header `Name,Members`, `init` enrolled `18250` and `4411`.
- **Cause:** The undocumented header `members` ranked above `name`.
- **Fix:** It ranks last. In a table, such a column is refused if it holds only numbers.
- **Cost:** Numeric IDs under `Members` need `--id-column`.
- **Test:** `tests/cluster/test_member_list_headers.py`
