# A workbook with an empty fill style ended in a traceback

- **Found by:** a model tester of the dependencies and their public bug reports.
- **Symptom:** `TypeError: expected <class 'openpyxl.styles.fills.Fill'>`. A Strict Open XML workbook was "empty".
- **Cause:** Only some of openpyxl's exception types were caught.
- **Fix:** Every error of the parser is a `ConfigurationError` that advises saving the file again.
- **Test:** `tests/tables/test_workbooks.py`
