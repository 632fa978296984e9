# Readers without a hold reported released objects as lost

- **Found by:** a model tester of the limits.
- **Symptom:** `models add --with-history` failed with "object is lost or corrupt" while its source trained. With 2,000
  members and short rounds, an erasure's passes failed in the same way.
- **Cause:** Both read objects that the next publication released. A long copy would also have outlasted its intent's
  300 s.
- **Fix:** The copy takes a hold, as a backup does, and renews it and its intent. The eraser reads the checkpoint before
  the rounds, and reads it again if a publication has replaced it.
- **Test:** `test_history_is_copied_while_its_source_trains` and
  `test_eraser_tells_a_replaced_checkpoint_from_a_lost_one`.
