# The status said that forgotten members needed no stand-in

- **Found by:** a tester of fairness.
- **How it showed:** Four absent members had the others' inputs, but their fraud followed another column. Their AUC on the release fell from 76 to 60,
  while the status said "none is needed" and the dashboard omitted them.
- **Cause:** A reference has no labels, and the text gave a guess as a fact.
- **Fix:** The status, the report and the dashboard call them not protected, and say when similar members help.
- **Left open:** Such members still get no stand-in. On equal inputs it would oppose everything that the present members learn, and the references cannot
  tell such a group from an ordinary absent member.
- **Test:** `test_member_without_a_stand_in_is_called_unprotected`.
