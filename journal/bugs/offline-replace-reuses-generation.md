# Two machines with one generation removed each other's etcd member

- **Found by:** a model tester of the operator's tools.
- **Symptom:** `cluster replace` ran in an older copy of the directory during an outage. `cluster wait` succeeded before the new machine listened, and
  that machine and its predecessor each rejoined 8 times in 60 s.
- **Cause:** Without a status, both got generation 1. The server and `cluster wait` compared only generations.
- **First fix:** A server with an empty disk exits if its generation is committed for another URL, and says to repeat the command.
- **Failed attempt:** `cluster wait` compared the URL too. A second model tester showed that it then never ended with an explicit `api_port`, or with an
  unused replacement in a linked directory. That was undone.
- **Remainder:** At its predecessor's address, the machine joined, and the predecessor's certificate stayed valid.
- **Fix:** The command needs a majority. One transaction allocates the generation, records the new certificate, and returns the server's earlier ones.
  The first fix stays, for directories that earlier releases prepared.
- **Cost:** No replacement can be prepared during an outage, except for a single server. One of two servers cannot get a new address while it is down.
  In a dispute between databases, a plain copy of the destroyed server's directory must first end the dispute.
- **Tests:** `tests/supervisor/test_prepared_replacements.py`, `test_replacement_from_an_older_copy_supersedes_every_earlier_one` and
  `test_replacement_without_a_majority_changes_nothing`
