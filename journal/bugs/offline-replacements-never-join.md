# A replacement that knew only retired addresses never joined

- **Found by:** a model tester of the fixes to the operator's tools.
- **Symptom:** Of three replacements that were prepared without a status, or in advance, the last waited for ever.
- **Cause:** Since a prepared generation must retire nobody, a directory got only the addresses that a status confirmed.
- **Fix:** Every replacement's directory lists all prepared addresses in `address-hints-v1.json`. A server that reaches
  no peer asks those, and adopts only the committed addresses in their replies.
- **Rejected:** Refusing without a status would break an offline authority, and miss replacements that are prepared in
  advance.
- **Cost:** A directory that was copied before the other replacements were prepared, and starts after all of them, must
  be copied again.
- **Test:** `tests/supervisor/test_prepared_replacements.py`, `test_replacement_that_knows_only_retired_machines_joins`.
