# A repair made the exact passes fetch tiles again

**Found by** reading the code, to explain exact passes of 14-16 s after Gram stages of 3 s in [rounds with a slow server on capped links](../separate-machines.md#three-sites).

**Symptom.** While a server was up but left out of a round, the passes after the close fetched tiles that the open round's passes had already read.

**Cause.** A write that omits a server stores that server's shard on another one. That one read its tiles from this extra shard, and so did not save them.
The omitted server then repaired its shard, and the extra one was deleted. Later Gram passes use saved sketches, so only the first exact pass noticed.
It decoded the tiles, since reads avoid a slow server.

**Fix.** The tiles of an extra shard are saved like fetched ones.

**Cost.** One local copy of those tiles.

**Test.** `tests/compute/test_tile_fetching.py::test_release_of_an_extra_shard_causes_no_fetch_in_a_later_pass`
