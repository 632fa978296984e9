# A release's headline counted scores of later versions

- **Found by:** a model tester of the core.
- **Symptom:** The worst member scored 60% on version 10, missed that version's candidate, and scored 88% on versions 11 to 16.
  Release 1 had the digest of version 10 and a worst 10% of 0.88. Round 10 reported 0.60 for the same digest.
- **Cause:** Everything that closes a candidate (a decision, a rollback, a replacement, `model release`, the restore of a backup) stored
  the last known scores up to the latest version. The report's scores of the compared release used them too, even those of a new model.
  `model release` of an uncommitted version could also read the next version's scores.
- **Fix:** `ScoreLineage` derives the scores up to any version. A candidate's report stores those of its version, and those of its
  release's version where they differ. A request reads them again if another candidate has opened meanwhile.
- **Later:** A model tester of this fix found that a release from 0.3, once replaced or discarded, omitted late scores of its ancestors.
  Its round's `lineage_version` now gives those (`tests/upgrade/test_migrated_history.py`). Such a round records no ancestors before that restore.
- **Rejected:** Copying the `last_known` of the version's round. That omits the evaluations of ancestors that arrived after its commit.
- **Why the reference test missed it:** Its reference accepted the scores of any version from the candidate's on, as the code did.
  It now accepts only those of each side's version and ancestors.
- **Cost:** Each attempt to decide reads the scores of two versions, and up to 49 archived rounds for each one that is archived.
  `release_last_known` is a new optional field within format 4. Stored reports stay as they are.
- **Test:** `tests/releases/test_release_reports.py`, `test_report_has_late_scores_of_ancestors_and_none_of_later_versions` and
  `test_candidate_and_its_release_have_the_scores_of_their_versions`; `tests/releases/test_score_reference.py`.
