# A reference held a value that one customer repeats on many rows

- **Found by:** a review of the [earlier fix](reference-holds-real-values.md), which listed it as a limit.
- **Symptom:** A large customer's income of 83,417.25, or its count of 437 on a few rows, was a quantile.
- **Cause:** Any value on a quarter of the rows stayed exact, and so did any whole number below 1,000 on four.
- **Fix:** A common value keeps five significant bits, on a grid that is the same for all members. A whole number from 32 up stays exact only as a sentinel such as 999, or as a code:
  its column consists of repeated whole numbers, it is no outlier among counts, and its rows do not all share a value of a column that identifies customers.
  Such a column has at least 32 values, and is no function of the code. Rare values pass the same test.

References that hold one customer's value from 32 up, other than an even one, which rounding also gives, in percent of 200 generated members on seeds that no rule was chosen with.
One customer has 1-60% of the rows.

| Column | Before | After, with a column of incomes | After, without |
|---|---|---|---|
| Income | 35 | 0 | 0 |
| A fixed payment among other amounts | 77-80 | 0 | 0-2.5 |
| An outlier among counts near 3 | 78 | 0 | 0 |
| An outlier among counts of 0 to 2 | 99 | 0 | 99 |
| Each customer's tenure in days, below 1,000 | 99 | 2 | 97 |
| An age above all others | 85-88 | 0 | 82 |
| A category of its own | 99 | 0 | 99 |

The cost is the share of a member's rows whose code a stand-in can draw, in percent:

| Codes | Before | After |
|---|---|---|
| 5 of 10, 3 of 100, one branch, or two postal codes | 100 | 100 |
| 20 of 100, 30 of 900, or 60 merchant categories | 81, 55, 39 | 80, 55, 39 |
| 300 with Zipf frequencies, numbered by frequency or at random | 40, 41 | 40, 36 |
| 0 to 7, and a higher one on 30% of the rows | 100 | 82 |

With `benchmarks/absence.py --seeds 13100 13101 13102`, the absent group's largest loss stayed 0.2 ± 0.2 points in `flights-430-adamw`, and went from 3.7 ± 2.3 to 4.0 ± 2.9 in `images-150`.
On one server with 20 members and an embedding of codes up to 451, the absent group's AUC ended at 66.7 before and 66.8 after, in one run each.
A reference of 3,072 pixel columns takes 0.8 s instead of 0.3 s. Until a member sends a new reference, its standardized flags differ from the others' rounded ones, which can give it a needless stand-in.

- **Failed:** Taking any shared attribute for a customer lost all merchant categories beside a feature of each category. Testing every repeated pixel value took 23 s.
- **Second fix:** A code needs to be exact only if the model can use it as one. The loops read the program: if it has no cast, comparison, rounding or periodic operator, a float input keeps no code
  from 32 up but those that describe the member. Without a column of incomes, none of the test's six kinds of value is then disclosed (`test_reference_holds_a_code_only_if_the_program_can_use_one`).
  The effect on stand-ins was not measured. Those inputs are rounded like any other number, and the simulator's references are unchanged.
- **Remaining:** That does not apply to integer inputs, to a program with such an operator, without a program, or to `Client.submit_reference`. Without a column that identifies customers, one customer's repeated whole number and a category give identical arrays, so no rule can keep one and hide the other.
  `test_reference_holds_no_category_of_one_unidentified_customer` is expected to fail. Whole numbers below 32 always stay exact.
- **Tests:** `test_reference_holds_no_value_that_one_customer_repeats`, `test_codes_stay_exact_beside_features_of_customers_and_of_the_codes`. `test_common_value_stays_exact` required the bug, and was replaced.
