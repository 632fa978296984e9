# A refused promotion left the champion with the challenger's preprocessing

- **Found by:** a model tester of several models.
- **Symptom:** `models promote` exited with an error, and the champion's next release had its own weights and the challenger's `preprocessing.json`.
- **Cause:** The command committed each attachment before it uploaded the model. A version that was published during the upload also got those files.
- **Fix:** The upload names the challenger's version, and the replacement's transaction copies its files, from the new version on.
- **Cost:** The audit log lists the files in the replacement's entry, instead of one entry for each. `models promote` needs upgraded servers.
- **Test:** `test_refused_promotion_leaves_the_champions_attachments`.
