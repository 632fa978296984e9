# A promoted challenger had forgotten an absent group

- **Found by:** an independent tester, with 8 attending and 4 absent members on a real server.
- **Symptom:** A challenger was added with `--with-history` while the group was absent, and the others' fraud pattern then changed. `models promote` succeeded without `--force`,
  and the group's AUC on the release fell from 89 to 73.
- **Cause:** A challenger has only the references that members send to it, so it had no stand-in. Without that constraint it was better for those that attended, and only they compared.
- **Fix:** The promotion is refused while over k members that have not compared have stand-in targets in the champion and none in the challenger. That also covers a challenger from a file.
- **Not chosen:** Copying the references. A member that deletes its reference, as when it starts to train with differential privacy, would not know of the copy.
- **Cost:** Such a promotion waits for the group's return, or needs `--force`.
- **Test:** `tests/models/test_challenger_stand_ins.py`
