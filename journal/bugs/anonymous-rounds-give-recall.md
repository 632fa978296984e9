# Two anonymous reports gave one member's recall, precision and named scores

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** After 12 members had evaluated version 1, only the reader and a new member evaluated version 2. The difference of the two
  `all_members` sums was that member's recall, within 0.006.
- **Cause:** Groups were checked within one report. Last known scores cancel between reports, also in `all_members` minus `evaluated`,
  and so do repeated evaluations of restored weights. A late reader also got the statistics of the only earlier member, which were taken for its own.
- **Fix:** These statistics need a large `evaluated` group, and a round that applied an update. `evaluated` itself appears only if it equals `all_members`.
  Any two reports therefore differ by the new measurements of a large group on other weights.
- **Failed or rejected:** Omitting them when the set of members changes only delays the difference to the next report. If scores hardly change between versions,
  any mean without noise approximates the score of a member that joins or leaves. The manual says so.
- **Cost:** Anonymous readers get no recall or precision in rounds that fewer than 11 members evaluate, and no named scores with fewer than 3.
- **Replaced:** Since 0.5, [anonymous statistics](../anonymous-reports.md) use the published scores alone, and this rule is deleted.
- **Test:** `tests/rounds/test_visibility.py::test_unpublished_values_of_other_members_change_nothing`.
