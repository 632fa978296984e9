# A bit that flipped in a partial upload was acknowledged

**Found by.** A model tester of disk faults.

**How it showed.** A resumed upload was applied with the flipped bit, and repeating the intact update got
`update_id_conflict`.

**Cause.** The received bytes had no checksum, and the digest was computed from the file.

**Fix.** Bytes are hashed as they arrive, and the file's trailer holds that hash. It is verified on resumption, after
the last read, and before an update is called invalid. A mismatch or a read error discards the file, with an error that
makes the client start again.
The upload of a model replacement is verified after its last read too, with no test of that fault.

**Cost.** Each upload is hashed twice more with XXH3 and read once more from the page cache. This was not measured.

**Test.** `tests/server/test_partial_uploads.py::test_wrong_partial_upload_is_not_resumed` and
`test_bit_that_flips_during_a_request_makes_it_retryable`.
