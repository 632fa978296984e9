# Labels and IDs were read from another sheet or header than the features

- **Found by:** a model tester of a data scientist's work with tables and scorers.
- **Symptom:** Labels on a second sheet were paired by position, and a scorer with an AUC of 0.468 instead of 0.908 was deployed. A title `ID,4711` ended in a `ValueError`.
- **Cause:** The file was read again for each further column, and that one name then chose the sheet and the header.
- **Fix:** One pass reads all columns, in blocks of 1,024 rows. `Preprocessing.transform_with_labels` gives programs the same. A workbook is refused if another sheet has most of the header, or rows like the table's.
- **Speed:** `scorer score --id-column` of 500,000 rows and 29 columns (63 MB) took 26 s and 0.5 GB, instead of 146 s and 1.7 GB, with the same output. One run each, on a machine with a load of 90.
- **Cost:** A workbook with a similar second sheet must be split.
- **Test:** `tests/tables/test_workbooks.py::test_labels_come_from_the_sheet_of_the_features`
