# Only `models add` checked the servers' capacity

- **Found by:** a review of the known issues.
- **Symptom:** A model that fitted when it was added could later outgrow the servers, and stop the other models too. The files in `spare-shards/` could also make `models add` refuse a model that fitted.
- **Cause:** Enrollments, `models members`, `retained_versions` and `model replace` change the same estimate, and had no check. The reported free space omitted the spare files, which can take half of it.
- **Fix:** While several models are active, each of those changes is refused if it makes a model larger and the total does not fit. The reported free space includes the spare files.
- **Not chosen:** Checking a single model too. The estimate assumes two stored updates of every member, so it would refuse members in deployments that work, and `init` cannot see the servers.
- **Cost:** With several models, each such request reads the member list and the catalog of objects once more. Two concurrent changes are checked separately.
- **Tests:** `tests/models/test_model_capacity.py`
