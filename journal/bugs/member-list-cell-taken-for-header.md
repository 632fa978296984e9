# A data cell was taken for the member list's header

- **Found by:** a model tester of access control.
- **Symptom:** With the header `name,state` and a row `Boise CU,ID`, `init` enrolled `OH` and `IL`.
- **Cause:** All rows were searched for `id` before any was searched for `name`.
- **Fix:** The earliest row with a known header wins, unless it is a title or a later row has `member_id`. A default
  column that holds another header is refused.
- **Cost:** A list with a member called `ID` or `Member` needs the header `member_id`, or `--id-column`.
- **Test:** `tests/cluster/test_member_list_headers.py`
