# Keys are repaired although an intact database remains

- **Found by:** `test_operator_can_decide_for_the_copied_database`, in one run on overloaded cores.
- **Symptom:** A server with a damaged copy wrote keys back through Raft during a dispute with an intact server. The values were right. But the repair's
  transactions compare the damaged keys, so they can fail on the intact database alone, whose revisions would then differ.
- **Likely cause:** The intact server was killed while it computed its hash. It then counted as having the same revisions, and that as being another copy.
- **Fix:** A repair waits for a comparison in which every such hash is known.
- **Test:** `test_no_key_is_repaired_while_a_database_could_not_be_compared`
