# An interrupted activation refused servers that had restarted

- **Found by:** `tests/chains`, seed 1, in one run of CI.
- **Symptom:** After a restore, `cluster activate` was killed and all servers crashed. Every later attempt answered "was activated before, and its data is missing",
  although the deployment had never served. `init` and `move finish` were affected too.
- **Cause:** The record named processes. If they ended between the record and the creation of their metadata, their successors looked like servers that had run and lost their disks.
  The design listed that as a limit.
- **Also:** Of two commands at once, one could read the servers as empty, then read the other's finished record, and give the same answer.
- **Fix:** Each founder [stores its nonce](../activation.md#design) before it is recorded, and deletes it before it votes or answers. The command reads the record before the servers' states.
- **Not chosen:** Storing the nonce at every start. Any image of a started, empty server would then match the record.
- **Cost:** One more request and two more syncs for each founder.
- **Tests:** `test_interrupted_activation_continues_after_restarts` and `test_activation_that_another_command_overtakes_succeeds` in `tests/cluster/test_activation.py`.
  `test_unconfirmed_activation_is_not_repeated_after_a_loss` checks that a lost disk is still refused.
