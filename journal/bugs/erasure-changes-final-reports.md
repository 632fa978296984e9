# An erasure changed final reports and another member's receipt

- **Found by:** a model tester of the operator's commands.
- **Symptom:** With equal row counts, the gap of a final report went from 16 to 12 points. The receipt "superseded by
  update '17'" got the pseudonym of member 17.
- **Cause:** Reports are computed at each read, and break ties by ID, so the pseudonym sorted elsewhere. The eraser
  replaced every quoted string in any reason.
- **Fix:** If a pseudonym would change the order of a record's IDs, the record stores that order. A reason is rewritten
  only at `member 'ID'`, and never if it quotes an update.
- **Rejected:** Another rule for ties would itself change published reports. A pseudonym that sorts like the ID would
  disclose its first letters.
- **Cost:** A rewritten record can list its members once more. It shows the pseudonym's alphabetical position, as the
  order of its other lists already did.
- **Second tester:** A retired model's summary that was read between the rewrites of a round and of its evaluations counted the member twice,
  and stayed cached. Both are now one transaction.
- **Test:** `tests/coordinator/test_erased_records.py`.
