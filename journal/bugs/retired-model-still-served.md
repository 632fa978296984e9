# A retired model's latest version was still served

- **Found by:** a model tester, in the [promise check](../promise-review.md).
- **How it showed:** After `models retire`, each HTTP worker of the other servers answered one more `GET /v1/model` with 200 or 204 instead of 410.
  That version can contain updates that the retirement rejected.
- **Cause:** The route proceeded on the worker's cached state, and relied on the retirement's fence. A download that writes nothing never meets that fence.
- **Fix:** The read that selects the version also checks the model's record, in the same snapshot.
- **Test:** `tests/models/test_retired_downloads.py`.
