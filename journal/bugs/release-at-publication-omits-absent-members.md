# A release during its version's publication omitted absent members

- **Found by:** a model tester of the core.
- **Symptom:** A release that was requested just as its version was published reported a worst 10% of 0.95 for one member, instead of 0.5 for three.
- **Cause:** The scores were read before the version existed, and the empty result was stored once it did. A lost round gave the same empty result.
- **Fix:** Unread scores are `None`, and the action then reads them again. A lost round's version gets the last known scores.
- **Test:** `test_version_that_is_published_after_its_scores_were_read_keeps_them`.
