# `cluster replace` took a running single server for an absent one

- **Found by:** a model tester of the operator's tools, from reading. Reproduced with real processes.
- **Symptom:** With a revoked credential in `admin/`, the command printed "The deployment does not answer" and prepared a second machine for a
  single server that ran, which [it otherwise refuses](replaced-single-server-keeps-serving.md).
- **Cause:** Only a status counted as proof that the server runs. A 401, a 503 or a paused server gave none.
- **Fix:** Without a status, the command opens a TLS connection to the server's earlier addresses, which needs no credential.
- **Cost:** Up to 10 s more if the machine is lost.
- **Test:** `tests/cluster/test_replacement_commands.py::test_single_server_that_refuses_the_kit_gets_no_replacement_at_another_address`
