# Members' spellings of one category became separate features

- **Found by:** a model tester of a data scientist's work with tables and scorers.
- **Symptom:** `atm` and `ATM`, or `5411.0` and `5411,0`, gave two groups of members different features.
- **Cause:** The pooling compared exact text.
- **Fix:** It merges the spellings that `transform` already matched, and those of integers, unless most of their members use several. The name is a spelling of at least k members, or else the normalized one. Published results are unchanged.
- **Rejected:** Merging in `export`, which would change the features of published statistics, and come after rare spellings were withheld.
- **Test:** `tests/tables/test_pooling.py::test_spellings_of_a_category_are_pooled_unless_members_distinguish_them`
