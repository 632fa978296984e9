# `member.sh` compared a candidate with a release that needs other preprocessing

- **Found by:** a tester of the members' clients, by reading.
- **Symptom:** After `attachment add` replaced a file, the script evaluated the old release with its one program, which favours the candidate.
- **Cause:** Only the Python loops had [the check](release-evaluated-with-other-preprocessing.md).
- **Fix:** It skips the comparison if a file of either model has been replaced or removed, as a loop without `attachments` does.
- **Test:** `test_the_curl_member_compares_no_release_with_other_preprocessing`.
