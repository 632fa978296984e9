# A reused upload ID got a mixture of two files acknowledged

**Found by.** It was a known issue, which a model tester of the client confirmed.

**How it showed.** A second file was started and cut under the first one's upload ID. It resumed at the first one's
offset, and 60% of the next version had the first file's sign.

**Cause.** A partial upload was named only by member and upload ID, and a request at offset 0 kept the old bytes.

**Fix.** A request at offset 0 starts a new file. A trailer binds the file to the update ID, base version and size, and
a request with others gets `upload_offset_mismatch` and discards it. Two files that agree in all of those, of which the
second never sent its first byte to this server, remain indistinguishable.

**Cost.** A retry that starts at offset 0 no longer keeps earlier progress.

**Test.** `tests/server/test_partial_uploads.py::test_request_at_offset_0_discards_another_files_bytes` and
`test_wrong_partial_upload_is_not_resumed`.
