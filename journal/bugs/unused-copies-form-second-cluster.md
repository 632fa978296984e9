# Unused copies of server directories form a second cluster (open)

- **Found by:** a model review of the manual's promises.
- **Symptom:** Three servers published version 1 and were stopped. Copies of their directories from before the first start then served version 0
  at the same addresses. A Python client that has seen a later version refuses it.
- **Cause:** Such a copy still has `first-start.marker`, and no data directory.
- **No fix exists:** While no original server is reachable, every byte that the copies can read equals that of the deployment's first start,
  in which they must form a cluster. A copy [does not count as current](machine-reverted-before-first-start-votes.md) once it reaches a peer that has had a quorum.
- **Test,** expected to fail: `tests/known_issues/test_unused_directory_copies.py`.
