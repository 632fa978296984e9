# A reference was stored after its member's removal from a model

**Found by.** A review.

**How it showed.** With its upload delayed until after `models members`, the removed member's first reference was in the next backup.

**Cause.** The commit compared the credential's revision, which a revocation changes and a removal from one model does not.

**Fix.** It also compares the key that every revocation and removal writes for the stand-in tasks.

**Cost.** An upload that overlaps another member's removal gets 503, and is retried.

**Test.** `tests/models/test_model_durability.py::test_reference_of_a_member_that_is_removed_during_its_upload_is_not_stored`.
