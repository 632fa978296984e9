# A restore kept a release whose updates its retirement rejected

- **Found by:** a model tester, in a review of the restore.
- **How it showed:** A backup had a release of a round that was not committed, and the model was retired later. After the restore, the receipts of that
  round's updates said `rejected`, but the release that included them was served, and nothing could replace it. That breaks P1.
- **Cause:** `models retire` refuses such a model, and the restore skipped that check. The check also compared the release's version with the published one,
  which a restore renumbers, so it missed an averaged release.
- **Fix:** The check compares with the committed version. A restore cannot refuse, so it drops that release. The model then has no current release,
  and the earlier ones stay readable.
- **Test:** `tests/models/test_restored_retirements.py`.
