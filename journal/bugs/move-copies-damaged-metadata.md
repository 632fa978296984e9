# A move copied one server's damaged metadata value

- **Found by:** a model tester of the core.
- **Symptom:** A bit flipped in an evaluation that 0.3.0 had stored without a checksum. After a move, all new servers reported 0.9 instead of 0.8.
- **Cause:** The snapshot of a move or backup came from one server's database.
- **Fix:** The same as for [flipped revisions](flipped-revision-acknowledges-lost-update.md): other servers confirm every read. The tester's
  script passes with it.
- **Test:** Those of that fix. None runs a move.
