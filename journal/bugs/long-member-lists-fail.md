# Long lists of a model's members got status 400 or 500

- **Found by:** model testers of several models and of the limits.
- **Symptom:** `models add` with 599 members failed behind nginx. Removing 2,900 members with pending updates gave 500.
- **Cause:** The list was in a header. The limit on removals assumed five operations each, where up to eight are needed.
- **Fix:** Long options are at the start of the body, and both lists may have 8 MiB. Every administrative action is
  refused with its cause if its transaction has too many operations.
- **Test:** `tests/models/test_model_members.py`.
