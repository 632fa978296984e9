# Only `models add` checked the servers' capacity

- **Found by:** a review of the known issues.
- **Symptom:** A model that fitted when it was added could later outgrow the servers, and stop the other models too. The files in `spare-shards/` could also make `models add` refuse a model that fitted.
- **Cause:** Enrollments, `models members`, `retained_versions` and `model replace` change the same estimate, and had no check. The reported free space omitted the spare files, which can take half of it.
- **Fix:** While several models are active, each of those changes is refused if it makes a model larger and the total does not fit. The reported free space includes the spare files.
- **Second fix:** That estimate assumes two stored updates of every member, and would refuse deployments that work. A single model is therefore checked against a lower bound of what the change requests: the retained weights,
  or one update of each member and the Gram matrices. A minority of short servers refuses nothing.
- **Failed:** Adding the retained weights to every change refused a replacement on a small disk that an existing test expects to work, since retention fills a disk only much later.
- **Third fix:** The server that answered subtracted its own `reserved_disk_bytes` from every server's free space, so one large reserve refused `member add`. Each heartbeat now has its server's value.
- **Not checked:** `init` and edits of `layerfair.toml`, which run without the servers. A disk that then fills refuses uploads with its cause, and loses nothing.
- **Cost:** Each such request reads the member list and the catalog of objects once more. Two concurrent changes are checked separately.
- **Tests:** `tests/models/test_model_capacity.py`
