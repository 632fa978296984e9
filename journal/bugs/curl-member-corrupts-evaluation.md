# member.sh turned some valid evaluations into invalid JSON

- **Found by:** a model tester of the member's client.
- **How it showed:** A count of `1e+05`, a metric name with `}` or a byte order mark caused a 400.
- **Cause:** The expressions that remove large fields from the header matched only a part of them.
- **Fix:** They match quoted names and any numbers, and text before the opening brace is dropped.
- **Cost:** None.
- **Test:** `tests/examples/test_curl_faults.py`.
