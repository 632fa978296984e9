# After `cluster replace --host`, the kits listed a port on which nothing listened

- **Found by:** a model tester of the operator's tools.
- **Symptom:** With an explicit `api_port`, the kits got the new host with its base port.
- **Cause:** The command derived the URL from `--host`, while the server's file kept `api_port`.
- **Fix:** It takes the address from the file that it writes.
- **Cost:** None.
- **Test:** `tests/cluster/test_replacement_commands.py::test_kits_get_the_explicit_api_port_of_a_replacement`
