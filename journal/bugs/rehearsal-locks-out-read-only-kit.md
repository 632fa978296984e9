# After a rehearsal, the operator's kits refused every running server

- **Found by:** a model tester of the operator's tools.
- **Symptom:** After `cluster wait --kit rehearsal/admin`, `backup create` and `member revoke` failed with "the server's certificate belongs to a replaced machine".
- **Cause:** A read-only kit had saved its state in `$XDG_STATE_HOME`, which all of the operator's kits of that authority then share. The rehearsal's kit added the
  certificates that the rehearsal revokes, which are the running servers'.
- **Fix:** Outside its own directory, an operator's kit saves revoked serial numbers under its list of URLs.
- **Cost:** Such a kit learns them again from the status after its URLs change. Serial numbers that an earlier release saved still apply to every kit.
- **Replaced in 0.5:** [A rehearsal has its own authority and kits](../superseded-servers.md), so it needs no such handling.
- **Test:** `tests/admin/test_superseded_servers.py::test_rehearsal_shares_nothing_with_its_source`
