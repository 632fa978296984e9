# Categories in another case lost their features

**Found by.** A tester who scored the tutorial's table with its channels in upper case.

**How it showed.** `scorer score` succeeded with 35 alerts instead of 151. A member with such a table also trained without that column.

**Cause.** `ATM` was outside a vocabulary that had `atm`, so it became all zeros.

**Fix.** A category without an equal entry matches the only entry that differs from it in case. Refusing the table was the other option,
but one such cell would then stop the scoring of all rows.

**Cost.** An unpublished code that differs from a published one only in case gets that one's feature instead of none.

**Test.** `tests/tables/test_table_reading.py::test_preprocessing_matches_a_category_in_another_case_unless_that_is_ambiguous`.
