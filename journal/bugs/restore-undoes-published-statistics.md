# A restore undid the publication of statistics

- **Found by:** a review of the known issues.
- **Symptom:** After the restore of an earlier backup, a published request was open again, with fewer contributions. A second publication gave another "final" result,
  whose difference from the first was one member's values. Other requests were not compared with the first result either.
- **Cause:** A restore repeated later revocations, erasures and retirements, but no publication.
- **Fix:** `publish` records the request, the result and its fingerprints in the administrator kit and in the linked ones. A restore applies the same transaction as the publication. Moves and restores copy the records.
- **Not chosen:** Recording only the names, and refusing later results. Every result has the row count, so none could be published again.
- **Limit:** As for revocations, the kit does not know what was done through the HTTP API or with a kit on another machine. Sealed servers are not asked for publications.
- **Test:** `tests/tables/test_statistics_cluster.py::test_restores_repeat_later_publications`
