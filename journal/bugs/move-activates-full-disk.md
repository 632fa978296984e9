# A move activated servers that then refused every upload

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `move finish` succeeded on a disk with less free space than `reserved_disk_bytes`, and training stopped.
- **Cause:** A move wrote its objects without the reserve that uploads must leave.
- **Fix:** It writes them with that reserve. The copy then fails before the activation, and the command asks for disk space.
- **Cost:** None. A disk that has the reserve, but no room for a round's updates, is still activated.
- **Test:** `tests/admin/test_move.py::test_move_does_not_seal_while_the_new_servers_lack_their_reserved_disk_space`
