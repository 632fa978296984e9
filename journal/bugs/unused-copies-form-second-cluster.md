# Unused copies of server directories formed a second cluster

- **Found by:** a model review of the manual's promises.
- **Symptom:** Three servers published version 1 and were stopped. Copies of their directories from before the first start then served version 0
  at the same addresses. A Python client that has seen a later version refuses it.
- **Cause:** Such a copy still has `first-start.marker`, and no data directory.
- **Also:** A recopied single server accepted revoked members again.
- **Wrong guess:** That no fix exists, because the copies read the same bytes as a first start. That assumed that a first start needs no input.
- **Fix:** [Explicit activation](../activation.md).
- **Test:** `tests/cluster/test_activation.py::test_copies_of_server_directories_form_no_second_cluster`
