# A reference could hold a real row, held-out values or one customer's value

- **Found by:** A tester of the members' clients.
- **Symptom:** All eight values of an oversampled fraud row were quantiles. So was a code that only validation rows had, and the count 1,437 of one
  customer. `submit_reference(rows.tolist())` stored the quantiles of each row.
- **Cause:** Only the PyTorch sampler removed duplicates, and it took every call with gradients enabled for training. Every quantile was rounded by
  the column's median gap, which is tiny beside a tail.
- **Fix:** `build_reference` removes duplicates and samples for every caller. The sampler keeps a row only if a gradient reaches its output, and in
  evaluation mode only if a step follows. The rounding step is at least an eighth of the distance from the column's center, rounded down to a power
  of two. A list of rows is refused. Frequent codes of four digits, which had been rounded (5411 to 5376), stay exact.
- **Tried:** A quarter of that distance shrank the standard deviation of a normal column by 6%.
- **Cost:** A hinge loss also gives rows no gradient. Dropping those moved a column's mean by 1.3 standard deviations, so a sample that would drop most rows
  is refused. An exception for such losses [was removed](held-out-rows-reach-reference.md). About ten customers with equally many rows and whole values of
  four digits cannot be told from codes.
- **Tests:** `test_reference_holds_no_held_out_value_and_no_value_of_one_customer`, `test_repeated_row_counts_once_and_the_sample_is_bounded`,
  `test_frequent_codes_of_four_digits_stay_exact`, `test_list_of_rows_is_not_taken_for_inputs`.
