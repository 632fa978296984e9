# A copy that an operator had marked as damaged was rebuilt in a loop

- **Found by:** a review of the [rebuild](../database-rebuild.md).
- **Symptom:** In a dispute, the damaged leader's disk was replaced, and its copy got `--discard-database`. The copy was rebuilt four times in 33 s, and its etcd ran
  for 1.4 s of every 9 s. The empty server needed that vote to rejoin.
- **Cause:** The marker makes the file count as malformed, and only a rejoin removes it. The earlier file and its checkpoint therefore stayed, and permitted the next rebuild.
- **Fix:** A marked server does not return to its earlier file. It votes until the others can replace it.
- **Test:** `tests/supervisor/test_database_rebuild.py::test_database_that_an_operator_has_marked_is_not_rebuilt`.
