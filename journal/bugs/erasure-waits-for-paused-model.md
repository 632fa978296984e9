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
- **Second fix:** A paused model in which the member took part still delayed the erasure for ever, since only a round changed its checkpoint. The eraser
  now deletes the member's pending update, and publishes a checkpoint without the member under the same version. The next round would begin with the same removal.
  It then rewrites each round together with its receipts and evaluations, and the last one with the list of revocations. Each transaction
  compares the open round, so training can resume after any of them.
- **Rejected:** One transaction for all rounds, which 5,000 members would make too large. A round for the erasure alone, since a pause promises no new version.
- **Limit:** A round that closed before the pause must be published first, which needs one evaluation of the version before it.
- **Tests:** `test_paused_model_does_not_delay_the_erasure_of_an_absentee` and `..._of_a_participant`.
