# Whole rounds with sketches, on separate machines

## The benchmark

Its updates left almost no constraint active, which would flatter a solver that iterates. Real training had
122-152 of 400. Active constraints in one layer of 60,000 values, over five rounds:

| Members' loadings on 256 factors | Active |
|---|---|
| A common term, and one for each group | 0-57 |
| A minority that opposes the majority | 92-128 |
| Also members that oppose in pairs, and more uneven losses (kept) | 117-141 |

More factors were expected to give more active constraints, and gave fewer: 68-84 with 1,024.

## Results

Commit 0b2e13d. The first three rows alternate with 328eec1 on the same machines, in three runs each.
The failure rows of 328eec1 are single rounds on other machines.

| | 328eec1 | 0b2e13d | Target |
|---|---|---|---|
| Close to downloadable | 2.8-3.6 s | 1.7-2.9 s | 1.0 s |
| Whole round | 16.1-20.4 s | 15.1-19.2 s | 11 s |
| CPU | 427-488 core-s | 252-291 core-s | 200 core-s |
| Coordinator killed | 10.2 s | 6.2-7.5 s | 4 s |
| Four killed | 26.9 s | 28.4 s; 21.9 s at 26d73c8 | 9 s |
| Acknowledgement p99 after that | 7.4 s | 3.5 s; 2.0 s at 26d73c8 | 3 s |
| 3 servers of 2 cores, one 570 s round; its CPU | 33 s; 960 core-s | 11 s; 440 core-s | 8 s; 250 core-s |
| The same, coordinator killed | | 59 s at 26d73c8, in a 130 s round | 30 s |
| 1,400 live | | 5.9-6.7 s | 3 s |
| 5,000 live | | 14.8-18.4 s; 4.4 GB | 6 s; 2 GB |
| 1 GB | | 3.4-3.7 s | 3 s |

Memory rose from 1.5-1.6 to 2.1-2.4 GB, and a healthy burst's acknowledgement p99 from 1.0-1.7 to 1.2-2.3 s.

## After the work on lost tiles and packed matrices

Commit 69fc6cd, on other machines, with only 40 cores for the members. That lengthens the transfers, so compare whole
rounds only within this table. Two changes to downloads were [reverted](transfer-cpu.md) after these runs. Runs alternated twice. The first pair lost its reports, so its times count from the last
acknowledgement, its models were not verified, and 32 of 328eec1's downloads were cut off.

| | 328eec1 | 69fc6cd | Target |
|---|---|---|---|
| Close to downloadable | 4.2, 4.9 s | 2.6, 2.9 s | 1.0 s |
| Close to the first verified download: steps; whole | 5.8 s; 10.6 s | 5.2 s; 9.2 s | |
| Whole round | Over 25.1, 22.2 s | 20.5, 22.6 s | 11 s |
| CPU | 585, 514 core-s | 299, 322 core-s | 200 core-s |
| Memory | 1.5 GB | 1.6 GB | |
| Coordinator killed | | 7.5, 8.4 s | 4 s |
| Four killed; acknowledgement p99 after that (one run) | | 13.0 s; 3.02 s | 9 s; 3 s |
| 3 servers of 2 cores, 570 s rounds | | 8.8, 11.9, 10.9 s | 8 s |
| Their CPU | | 447, 523, 498 core-s | 250 core-s |
| The same, coordinator killed, in 120 s rounds | | 45.2, 47.5, 45.4 s | 30 s |
| 1,400 live, uploads over 35 s instead of 70 | | 6.0, 6.4, 6.8 s | 3 s |
| 5,000 live, over 45 s instead of 60 | | 14.7, 16.9, 15.8 s; 2.9 GB | 6 s; 2 GB |
| 1 GB, over 30 s instead of 40 | | 5.1, 4.6, 4.5 s | 3 s |

Where the time goes, against the roofline:

- **Healthy, 2.9 s against 0.5:** sketches of the last updates 0.7 s, passes 1.0, building 0.4, and solving and messages the rest.
- **Coordinator killed, 8.4 s:** rebuilding and sketching its tiles takes 4.4 s, against 1.8 to move them.
- **Four killed, 13.0 s:** the last kill is at 3.1 s, and the last attempt's rebuilding takes 6.3 s, against 4.4.
- **Three small servers, coordinator killed:** 33-36 s go to fetching, decoding and sketching 2.7 GB on four cores.
- **5,000 live:** 5-6 s of Gram rows remain at the close, summing them takes 2-3 s, and solving 4-5.
- **1 GB:** every server still builds, hashes and stores the whole model before the publication. This row is slower than at
  0b2e13d, on other machines; no paired run shows whether the code or the machines changed it.

Equal inputs gave different digests in different deployments. In the layer compared, the reports' cosines differed by 4e-8.

## What did not work at 0b2e13d

- Fetching lost tiles in long ranges (5b753f8) gained nothing here. The `gram` stage after one kill took 3.6 s
  before it and 3.5-4.0 s after it, and 13 against 22 s after four kills. [lost-tiles.md](lost-tiles.md) has the cause.
- The assembly pipeline gains little: 0.26-0.30 s, against 0.28-0.39 s at 328eec1.
- With 5,000 rows and 2.5M parameters, no layer needed a second pass, and solving alone takes 6-8 s.
- The load machines of the ten-minute rounds had 12 GB for 150 members. Member processes were killed in all four
  runs, probably for lack of memory, so only one healthy round of each commit remains, with some downloads missing.
