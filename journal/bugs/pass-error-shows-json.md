# The error of a failed pass showed a peer's JSON

- **Found by:** a tester who deleted and corrupted scratch files on server processes.
- **How it showed:** The coordinator's log had the owner's whole response, with escaped text and lists of zero-based server indexes. The status takes the same text.
- **Cause:** The message was built before the response was decoded.
- **Fix:** It names the owner and quotes only the owner's message.
- **Cost:** None.
- **Test:** `tests/compute/test_hedging_and_exclusions.py`.
