# The repair of copied damage made the servers delete a large value

No release had this bug.

- **Found by:** a model tester of the [repair](../key-repair.md).
- **Symptom:** One bit of the pointer to a 400 kB attachment flipped, and snapshots copied that to all servers. They restored the key and resumed,
  and then deleted the attachment's object. A restored evaluation likewise changed its place in the round's reports.
- **Cause:** The restored key had a new revision. A large value's owner record counts only if it has the revision of its key, and evaluations
  are sorted by revision.
- **Fix:** The repair rewrites every later key too, in the original order and with the original transactions, before any server accepts its database.
- **Rejected:** Changing the two readers. Others may rely on revisions, and a coordinator on 0.5.0 would still delete the object.
- **Cost:** One transaction for each later revision that still has a key.
- **Test:** `tests/supervisor/test_database_copies.py::test_repair_keeps_the_order_and_equality_of_revisions`.
