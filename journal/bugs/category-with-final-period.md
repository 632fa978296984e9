# A category with a final period became all zeros

- **Found by:** generated variants of the tutorial's tables. It was the only one of 118 that gave another result without a message, apart from those with changed values.
- **Symptom:** One `atm.` among rows of `atm` lost its feature. So would `Acme Inc` beside a published `Acme Inc.`.
- **Cause:** [Spellings](category-spellings-become-separate-features.md) covered only case, width and the formats of numbers.
- **Fix:** A period after a final letter is a spelling too. Other punctuation is not, since `A+` and `A` differ.
- **Test:** `test_final_period_is_a_spelling_of_a_category`.
