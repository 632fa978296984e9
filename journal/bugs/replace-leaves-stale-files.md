# `cluster replace` left stale addresses in named kits and `listen_host`

- **Found by:** a model tester of the operator's tools.
- **Symptom:** Named kits kept the retired URL, and a machine with an IPv6 address listened on IPv4.
- **Cause:** Only the members' and the administrator's kits, and the `[[servers]]` entry, were edited.
- **Fix:** Named kits are updated too. `listen_host` becomes the wildcard of the new address's family if the family
  changes, or if it was the old machine's own address.
- **Cost:** None.
- **Test:** `tests/cluster/test_replacement_commands.py::test_replacement_listens_where_its_new_address_is`
