# An erasure waited for a paused model in which the member never took part

- **Found by:** a model tester of the limits.
- **Symptom:** The erasure never finished, and that model's reports named the member.
- **Cause:** Every report lists the absent members, and the eraser rewrote an active model's rounds only once they were
  archived.
- **Fix:** It rewrites the committed rounds of a paused model for members without a recent update or evaluation there.
  The archiver compares the rounds that it deletes.
- **Rejected:** Rewriting the rounds of a training model at once: a commit or a release decision that read the member
  list before the erasure could name the member after its end.
- **Second tester:** The first fix needed the last round to be committed, which it never is if the members stop after an upload. A commit now compares
  its round's record and a key that each erasure writes, so a published round suffices. Comparing the audit count instead let 54
  administrative changes a second starve the commits of 5,000 members.
- **Open:** A paused model in which the member took part still delays the erasure, since only a round can change its
  checkpoint.
- **Test:** `test_paused_model_does_not_delay_the_erasure_of_an_absentee`.
