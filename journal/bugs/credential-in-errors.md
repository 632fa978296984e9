# Errors and backups quoted a misplaced credential

- **Found by:** the test below, written by a model developer.
- **Symptom:** 269 responses had the credential that their request had put into another field. A refused
  `POST /v1/admin/members/revoke` with a credential as `member_id` was stored for its retries, and so reached backups.
- **Cause:** Only the [log](credential-in-server-log.md) was redacted, and only for whole credentials, although messages truncate.
- **Fix:** Problem details, stored refusals and the commands' errors are redacted too, from 24 characters after `lf_`.
- **Cost:** An ID of that form is redacted in errors. A valid request that uses a credential as a name, such as an update ID,
  still stores it.
- **Test:** `tests/admin/test_credential_leaks.py`. It sends over 1,000 refused requests, to every route and port and through a
  forwarder, and searches every response, log, data directory and backup, including zlib streams.
