# A second `ArrayRecord` replaced the trained weights

- **Found by:** a model tester of the clients and connectors.
- **Symptom:** A version held the client's momentum.
- **Cause:** Records were merged, and the last won.
- **Fix:** A key in two records raises `InvalidUpdateError`, which a strategy turns into that client's rejection.
- **Cost:** None.
- **Test:** `tests/flower/test_flower_ambiguities.py::test_a_reply_with_two_records_of_one_key_is_refused`
