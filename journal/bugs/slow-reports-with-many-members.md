# Reports and the status took seconds with thousands of members

Each anonymous reader rounded and sorted all members' scores. While late evaluations arrived, each request saw another count, and so
queued a build of its own, which read and decoded the whole round. A status batch read the current release's report once per caller.

A request now accepts any build that has at least the evaluations that preceded it. A build reads only new evaluations, and describes
only the members that changed. Measurements: [target-load.md](../target-load.md). Tests: `tests/server/test_report_cache.py`.
