# A member that joined after a move learned no new address

- **Found by:** a model tester of the operator's commands.
- **Symptom:** Its kit failed once the old server was stopped.
- **Cause:** `join` discarded the announced addresses with its temporary state.
- **Fix:** It writes them into the kit.
- **Test:** `test_kit_of_a_join_after_a_move_has_the_new_addresses`.
