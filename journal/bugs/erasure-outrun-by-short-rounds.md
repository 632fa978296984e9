# Short rounds outran an erasure

- **Found by:** a tester of the limits, with 2,000 members and rounds of 0.1 s.
- **Symptom:** An erasure took 51 rounds, and up to 80 with changes of the coordinator, against the manual's 50.
- **Cause:** The rounds that name the member can be archived after at most 41 rounds. Archiving and the eraser's passes then take seconds, in the background, and nothing tied the rounds to them.
- **Fix:** An erasure stores each model's open round. The coordinator keeps the 46th round open until the erasure is finished, unless it needs more rounds of another model.
  The numbers are in the metadata, so a new coordinator waits too, and a restore renews them.
- **Not chosen:** Faster passes, or archiving a partial batch, only move the race. Rewriting the rounds of a training model [was rejected before](../erasure.md).
  An unlimited wait would let one lost segment of the archive stop all training, so three rounds wait for a minute each.
- **Cost:** With rounds shorter than the remaining work, one round is longer by that work. The coordinator reads one more key with the state of the rounds.
- **Result:** The first case took 47 rounds. Three small servers whose coordinator was killed twice took 41, without a delay. The case of 80 rounds was not repeated.
- **Tests:** `tests/admin/test_erasure_deadline.py`. Without the fix, its test with a real server failed in one of two runs, and two unit cases always fail.
