# Rebuilding the archive's index

An upload needs to know whether its update ID was ever used (P1), so a server without an index refused
uploads. Figures are for rounds of 275 updates and 82 kB, on three cores of a loaded VM, without the time
to read the archive.

| Option | Outcome |
|---|---|
| Decode, encode and compress each round, and store each receipt | 20.1, 21.4 and 27.8 s for 1,200 rounds; 131 MB. |
| Store frames as they are, and only a hash of each update's ID (chosen) | 4.5, 4.1 and 5.1 s, alternating with the above; 100 MB. |
| Ask a server whose index has reached the archive's watermark (chosen) | A wiped server accepts uploads at once, with 0.2 s more for each lookup. |
| Skip the archive when the base version is recent | Not built. No retry could be applied twice, but an ID reused for other content would get a second receipt. |

After a restore no server has an index, so uploads still wait. A year of ten-minute rounds (52,400) took
328 s. The cost per round grew from 4 to 10 ms, presumably because each segment rewrites most pages of
the table of hashes.
