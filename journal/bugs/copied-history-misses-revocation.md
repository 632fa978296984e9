# A model that was being added kept the update of a member that was revoked meanwhile

- **Found by:** a review of the code for several models.
- **Symptom:** `models add --with-history` copies the stored updates, which can take minutes. If a member was revoked and then erased or enrolled again in that time, the new model kept and aggregated its old update.
- **Cause:** A revocation writes `revocations` only in the models that exist. The new model's first round drops the members that are still listed as revoked, which these two are not.
- **Fix:** The addition reads each member's enrollment with the source's version, and is repeated if one of the copied members has lost it.
- **Test:** `tests/models/test_model_durability.py::test_copy_omits_the_update_of_a_member_that_is_revoked_meanwhile`.
