# A subtotal with `N/A` in one cell counted as a transaction

- **Found by:** a review of the change that lets `NA` mark a record that has only a name.
- **Symptom:** `March subtotal,,987.5,N/A,,` was read as an amount of 987.5, and `Average,,#N/A,,,` as a record. Both had been refused before that change.
- **Cause:** Any spelling of a missing value, in any cell, exempted a mostly empty row from the test for notes.
- **Fix:** Beyond the first filled cell, only `NA` does, which the refusal names. Spreadsheets and their users write `N/A` or `#N/A`.
- **Cost:** `Walk in,N/A,,,` needs `NA` unless other records start with such words, although 0.5.0 read it. Nothing in its form differs from `Average,N/A,,,`.
- **Test:** `test_summary_or_note_with_a_missing_value_is_refused`.
