# One member with an ever falling loss kept the guard from restoring

- **Found by:** a model tester of releases and the regression guard.
- **How it showed:** Nine of ten losses rose to 3.2 times their best without a restore, while the tenth halved with each
  version.
- **Cause:** A fall of up to 25 median losses excused the others' rise. Accepting the version reset every reference, so
  the same credit was granted again and again.
- **Fix:** Each member's record sums the gains that have excused a rise. The sum is limited to one such maximum, until a
  version has a lower mean loss again.
- **Cost:** A member can still excuse what an honest late member could: 25 median losses in total. An honest member that
  gains more than that can see one restore.
- **Test:** `tests/aggregation/test_falling_losses.py`.
