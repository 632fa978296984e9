# A member whose updates were all refused looked absent

- **Symptom:** A member trained for longer than `max_staleness` versions, so each update got `stale_update`. `status`,
  `member list` and `report` showed only an absent member, and the request counter has no member label.
- **Cause:** A refusal left no state.
- **Fix:** A middleware sees every error response to an upload, whichever layer caused it. Each HTTP worker merges them by
  credential and code, and saves at most one transaction of 50 members every 2 s. A member has one record, with one entry
  of at most 300 characters per code. The transaction that admits its next update deletes the record, and so does a
  revocation. A rotation now records the member under the retired hash, which attributes the refusals of an old kit.
  A round's commit copies the latest code of each member without an update or an evaluation, so its report never changes.
- **Rejected:** A write before each response, which a member could multiply and an outage would prevent. Counters in memory,
  gathered from the peers, which miss stopped servers and need clocks to tell whether an update has followed.
- **Cost:** One more operation in each admission, and one count in each read of the status.
- **Limit:** A worker that crashes loses its unsaved refusals, and a lost reply can count some twice. A refusal that is saved
  just after an update with another ID was admitted stays until the next one. Credentials that were rotated before 0.5
  or never issued, and requests that are not valid HTTP, name no member.
- **Test:** `tests/server/test_refusal_records.py`, `tests/dashboard/test_dashboard_score_ages.py`
