# The saved sums could exceed the disk reserve

- **Found by:** the author of the incremental passes, by calculation. No full disk has shown it.
- **How it showed:** A single server with 8-bit steps that rebuilds its base model needed 8.1 float32 copies of the model, and the reserve is 8 plus `reserved_disk_bytes`.
- **Cause:** The saved sums take up to four copies, and were kept until after the publication.
- **Fix:** They are deleted when the assembly starts, since no pass follows it.
- **Cost:** Not measured. The deletion runs beside the assembly.
- **Test:** `tests/compute/test_assembly.py`.
