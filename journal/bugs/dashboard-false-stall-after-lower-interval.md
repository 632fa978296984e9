# Lowering the interval made releases stall

- **Found by:** a model tester of the dashboard, in Chromium
- **Symptom:** After `release_interval` went from 30 to 3, the status said "Releases stalled", although no candidate had gone unevaluated. The regression guard and `model export --best` use the same flag.
- **Cause:** The rounds since the last decision were compared with three of the new intervals.
- **Fix:** `Releases` records the interval at each close. The longer one applies until then, and a lower one restarts the count unless releases had already stalled.
- **Cost:** One more field in that record. A real stall that begins before the change is reported up to three new intervals after it.
- **Test:** `tests/dashboard/test_dashboard_release_state.py`, `test_lower_interval_is_a_stall_only_once_candidates_go_unevaluated`.
