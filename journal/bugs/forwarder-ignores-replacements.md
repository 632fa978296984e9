# The forwarder never learned of replaced machines

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Once all new machines had been replaced, an absent member got 503 for ever.
- **Cause:** The forwarder kept the URLs of `move prepare`.
- **Fix:** It adds the servers that the new ones report as reachable, drops those that a relayed status no longer lists,
  and saves the list.
- **Cost:** One readiness request to each new server every 2 s. It misses replacements of all machines while it is down.
- **Test:** `tests/admin/test_move_chains.py::test_old_server_follows_the_replacement_of_new_machines`
