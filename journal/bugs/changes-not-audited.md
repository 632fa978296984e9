# Replaced machines and changed configuration files were not audited

- **Found by:** a model tester of access control.
- **Symptom:** After `cluster replace` and a rolling change of `report_visibility`, the audit log was empty.
- **Cause:** Neither passes through the administrator's API, which wrote all entries.
- **Fix:** The transaction that changes the agreed settings adds `settings.configure`. Each server records its
  generation and certificate, and a change adds `server.replace` or `server.renew`.
- **Cost:** These entries have no credential. A change during a move's seal, or before an upgrade's migration, has none.
- **Test:** `tests/admin/test_audited_server_changes.py`
