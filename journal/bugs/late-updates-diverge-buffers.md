# Late updates made BatchNorm statistics diverge

- **Found by:** a model tester of aggregation.
- **How it showed:** With training that took longer than a round, `running_mean` swung between -4,520 and 2,440 on data
  with a mean of 5, and every version scored at chance.
- **Cause:** A buffer's delta is the member's value minus that of its base version, and it was added to the latest
  version. With a lateness of d, that is x[t+1] = x[t] + (m - x[t-d]), which diverges for d >= 2.
- **Fix:** The state records the last version that changed each buffer layer, and the last restore. Only updates based
  on that version or a later one enter the average, so the result is exactly a convex combination, without reading the
  base model. This holds for the `average` strategy too.
- **Cost:** If every update is d versions late, buffers change only every d + 2 rounds (see
  [late-group-never-shapes-buffers](late-group-never-shapes-buffers.md)). A minority that is always later than the others
  does not contribute to them.
- **Test:** `tests/aggregation/test_buffer_averages.py`.

The rule of [three-groups-lock-buffers](three-groups-lock-buffers.md) has since replaced this fix.
