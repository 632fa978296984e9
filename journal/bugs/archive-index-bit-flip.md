# Flipped bits in the archive's index gave wrong scores and denied committed updates

**Found by.** A model tester of the storage layer.

**How it showed.** After two bits of one server's index were flipped, it returned a wrong fairness score, answered 404
for a committed update, and admitted its ID again.

**Cause.** SQLite has no page checksums, and a missing row was taken as proof that an update had never been admitted.

**Fix.** Every read verifies its result, including absence. The hashes of update IDs are summed in 65,536 buckets, and a
lookup checks its bucket in the same scan. One checksummed row lists the indexed rounds, and each summary has a checksum
and lists its members. zlib covers the frames. Damage requests a [rebuild](archive-index-bad-page.md), and the scrub
verifies the frames that nobody reads. An index of an earlier release is upgraded in place, so that uploads continue,
and is then rebuilt in the background, since checksums computed from its rows would vouch for earlier damage.

**Cost.** A lookup scans one bucket: an estimated 220 rows per year of rounds with 275 updates. After an upgrade each
server rebuilds its index once, which needs space for a second copy. Until then, long lists of summaries get 503, and
damage from before the upgrade goes undetected.

**Test.** `tests/archive/test_damaged_index.py::test_no_flipped_bit_changes_an_answer`.
A wider run of the same check, with 27,575 single-bit flips, found no wrong answer.
