# Two machines with one generation removed each other's etcd member

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `cluster replace` ran in an older copy of the directory during an outage. `cluster wait` succeeded before the new machine listened, and
  that machine and its predecessor each rejoined 8 times in 60 s.
- **Cause:** Without a status, both got generation 1. The server and `cluster wait` compared only generations.
- **Fix:** A server with an empty disk exits if its generation is committed for another URL, and says to repeat the command.
- **Failed attempt:** `cluster wait` compared the URL too. A second model tester showed that it then never ended with an explicit `api_port`, or with an
  unused replacement in a linked directory. That was undone, so it still does not wait for a machine that an older copy prepared.
- **Cost:** A replacement whose address was edited afterwards needs `cluster replace` after the loss of its disk. **Still open:** at its predecessor's
  address, the machine joins, and the predecessor's certificate stays valid. A server cannot distinguish it from the predecessor with a renewed
  certificate and an empty disk, and neither the copy nor the absent servers can tell the command of that certificate.
- **Test:** `tests/supervisor/test_prepared_replacements.py::test_replacement_from_an_older_copy_does_not_join_with_a_used_generation`

**Test of the open part,** expected to fail: `tests/known_issues/test_open_server_bugs.py::test_offline_replacement_from_an_older_copy_revokes_the_previous_machine`
and `test_wait_awaits_an_offline_replacement_from_an_older_copy`
