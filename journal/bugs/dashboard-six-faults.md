# Six faults of the dashboard of 0.4

The tests are in `tests/dashboard/`, and run in Chromium.

| Symptom | Fix | Test |
|---|---|---|
| A tile blamed absent members for a failed evaluation. | It names each cause. | `test_tile_names_a_failed_evaluation_instead_of_absent_members` |
| A member with rows of one class was never behind, and had no line. | The server compares its accuracy, and the page shows that, labelled. | `test_member_with_rows_of_one_class_is_behind_and_has_its_line` |
| With the loss, "Lowest scores" listed the best members. | It becomes "Highest losses". | `test_loss_lists_the_worst_members_first` |
| After a rollback, the card missed the member's evaluation of the same weights. Discarded rounds had no mark. | The page reads the reports of the last three versions that restored them. The status's `own_result` is unchanged. | `test_rollback_marks_its_rounds_and_the_card_finds_the_evaluation_of_its_version` |
| A comparison's mean differed from the command's. | The server's headlines no longer mix metrics. Those that 0.4 stored still do. | `test_comparison_has_the_mean_of_the_command_if_a_member_sends_no_matrix` |
| A late evaluation took 30 s to appear, and large text overflowed a phone. | Each refresh loads the reports, which is six times as often, and renders only a change. The navigation wraps. | `test_late_evaluation_appears_at_the_next_refresh`, `test_every_page_fits_a_phone_with_large_text` |
