# A quoted address of two lines was refused as a stray quote

- **Found by:** a tester of the clients, and a review that compared 56 layouts with 0.5.0. That release read all of them, and 11 were refused.
- **Symptom:** "row 9 has a quoted cell that spans 2 lines, each of which looks like a row". Deleting the quote, as the message says, would have split the record.
- **Cause:** With the right number of commas, each line has as many cells as a row. A line matched unless it had text in a numeric column.
- **Fix:** A line with a space after a delimiter is no record, unless three quarters of the delimiters in the file's first rows have one.
- **Limit:** An address whose lines have that number of commas, none followed by a space, is still refused: 2 of those layouts.
- **Tests:** `test_address_of_two_lines_is_one_cell`, `test_stray_quotes_are_refused_with_any_spacing`.
