# `model list` took 21 to 27 s, or failed, with 5,000 members

- **Found by:** a model tester of limits.
- **Symptom:** The route took 8 to 15 s, and the command gave up on each attempt after 10 s.
- **Cause:** The ranking built the anonymous scores of 20 rounds, which it never reads, and the request had the usual stall timeout.
- **Fix:** Anonymous scores are built on demand, and the commands wait 60 s for this response. For 20 rounds with 2,000 evaluations and 3,000 last known scores,
  the ranking's CPU time went from 4.6 to 1.8 s (one run each, in one process). It was not measured again on a cluster.
- **Test:** `test_ranking_builds_no_anonymous_scores`.
