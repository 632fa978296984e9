# A release loaded with another model's local tensors, or into another architecture

- **Found by:** A tester of the members' clients.
- **Symptom:** A promoted release had an AUC of 0.669 instead of 0.987, with the old champion's head. After a replacement with equal shapes, the old
  release had 0.606 instead of 0.979 in the new module. Neither gave a warning.
- **Cause:** The loaders checked only names and shapes, and searched only the champion's state directory.
- **Fix:** With local tensors, they refuse a promoted release, and name the challenger from which it loads correctly. They refuse a release that precedes a
  replacement if the module exports to the new program, and the release has another.
- **Rejected:** Importing from the challenger's state directory, which may be on another machine.
- **Cost:** One status request per load. Between a replacement and its first release, also a download of the latest version and an export.
  Files without a program are not checked. A repeated release of promoted weights is recognized while the promotion is among the last 20 releases.
- **Tests:** `test_promoted_release_never_loads_with_the_champions_local_tensors`, `test_release_never_loads_into_the_architecture_that_replaced_it`.
