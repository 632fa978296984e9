# A tie after clipping skipped the protection of one member

- **Found by:** a model tester of fairness.
- **Symptom:** One of ten members' recall fell from 100% to 0%, and the others' stayed the same. The first such candidate was released.
- **Cause:** Clipping made every gain zero, so the next metric decided, and only that one was searched for harmed members.
- **Fix:** Every metric that tied is searched too.
- **Test:** `test_tie_after_clipping_does_not_skip_the_protection_of_one_member`.
