# A damaged copy was verified because its peers were malformed

- **Found by:** a developer, while testing a [replay over a repair](replay-misses-key-repair.md).
- **Symptom:** The leader's file was malformed, and so was one copy of it. The last intact server then received a well-formed file without one key. It verified that file although it failed
  the digest, released its earlier file, and the malformed servers rejoined from it.
- **Cause:** A database counted as verified if no other remained, and a malformed one does not count. The exception was a copy with the hash of a malformed peer. But that peer's etcd
  had indexed its keys before the damage, so the hashes differed. A copy that equalled a well-formed source, beside one malformed peer, had the same gap.
- **Fix:** Beside a damaged peer, a copy and its source need a digest, and a new copy also uses the damaged peers' digests. Without a match, the server repairs or rebuilds its database.
  A report now says if an operator has discarded a database, since that still decides a dispute.
- **Cost:** A copy that can neither be repaired nor rebuilt now waits for the operator's acceptance, and so does one beside a discarded server of 0.5.0.
- **Tests:** The cases of `test_outcome` with `CORRUPT_THERE`, and the last two tests, in `tests/supervisor/test_comparison_decision.py`. On three servers, the case above then restored the key in 4 of 4 runs.
