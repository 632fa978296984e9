# Every round on separate machines

[Rounds on separate machines](separate-machines.md) has the method and the conclusions. Within a table, runs with the same number ran on the same machines,
in the order shown. Round 1 has no history, and is left out of the medians. The Gram stage includes the wait for a running Gram pass, and the sums.
Memory is that of the largest server. Steal is the share of a run's time in which the servers' vCPUs waited for their host.

## 5 servers of 4 cores

| Release | Run | Round | CPU (core-s) | Close to first response (s) | Close to whole download (s) | Gram stage (s) | Passes (s) | Uploads (s) | Acknowledgement p99 (s) | Memory (GB) | Steal: mean, worst server |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 1 | 1 | 230 | 3.6 | 5.8 | 1.1 | 1.2 | 22 | 1.2 | 1.1 | 8%, 19% |
| 0.4.0 | 1 | 2 | 257 | 5.6 | 7.2 | 2.5 | 1.8 | 23 | 1.2 | 1.2 |  |
| 0.4.0 | 1 | 3 | 268 | 5.6 | 6.8 | 2.4 | 1.9 | 20 | 1.1 | 1.3 |  |
| 0.5.0 | 1 | 1 | 179 | 3.0 | 5.7 | 0.3 | 1.1 | 18 | 1.0 | 1.2 | 6%, 12% |
| 0.5.0 | 1 | 2 | 205 | 4.1 | 5.7 | 0.9 | 1.8 | 19 | 1.1 | 1.4 |  |
| 0.5.0 | 1 | 3 | 201 | 4.3 | 5.9 | 1.2 | 1.6 | 19 | 1.0 | 1.4 |  |
| 0.4.0 | 2 | 1 | 219 | 5.0 | 6.4 | 1.9 | 1.3 | 21 | 1.0 | 1.0 | 10%, 20% |
| 0.4.0 | 2 | 2 | 247 | 5.9 | 8.2 | 2.5 | 2.1 | 20 | 1.3 | 1.2 |  |
| 0.4.0 | 2 | 3 | 271 | 5.8 | 6.7 | 2.3 | 2.2 | 23 | 1.3 | 1.3 |  |
| 0.5.0 | 2 | 1 | 170 | 3.8 | 6.3 | 0.9 | 1.3 | 18 | 1.0 | 1.0 | 8%, 19% |
| 0.5.0 | 2 | 2 | 203 | 3.6 | 5.7 | 0.7 | 1.7 | 19 | 1.0 | 1.3 |  |
| 0.5.0 | 2 | 3 | 200 | 4.0 | 5.9 | 1.1 | 1.7 | 19 | 1.0 | 1.4 |  |
| 0.4.0 | 3 | 1 | 209 | 3.3 | 5.7 | 1.2 | 1.0 | 21 | 1.2 | 1.0 | 6%, 12% |
| 0.4.0 | 3 | 2 | 254 | 5.3 | 8.0 | 2.1 | 2.1 | 25 | 1.4 | 1.2 |  |
| 0.4.0 | 3 | 3 | 221 | 5.5 | 6.9 | 2.8 | 1.8 | 17 | 1.3 | 1.2 |  |
| 0.5.0 | 3 | 1 | 150 | 2.3 | 6.5 | 0.4 | 0.9 | 16 | 0.9 | 1.0 | 5%, 6% |
| 0.5.0 | 3 | 2 | 186 | 3.2 | 6.1 | 0.8 | 1.4 | 16 | 1.1 | 1.3 |  |
| 0.5.0 | 3 | 3 | 203 | 4.1 | 5.6 | 1.0 | 1.6 | 20 | 1.4 | 1.4 |  |

## The same, with the uploads of round 2 spread over ten minutes

| Release | Run | Round | CPU (core-s) | Close to first response (s) | Close to whole download (s) | Gram stage (s) | Passes (s) | Uploads (s) | Acknowledgement p99 (s) | Memory (GB) | Steal: mean, worst server |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 1 | 1 | 157 | 2.3 | 4.1 | 0.4 | 0.8 | 17 | 1.0 | 1.1 | 7%, 16% |
| 0.5.0 | 1 | 2 | 731 | 4.9 | 7.1 | 0.8 | 2.0 | 598 | 0.4 | 1.2 |  |
| 0.4.0 | 1 | 1 | 209 | 3.8 | 5.3 | 1.5 | 1.1 | 21 | 0.9 | 1.1 | 8%, 14% |
| 0.4.0 | 1 | 2 | 978 | 6.1 | 7.2 | 1.8 | 2.3 | 598 | 0.5 | 1.0 |  |

## 15 servers of 4 cores

| Release | Run | Round | CPU (core-s) | Close to first response (s) | Close to whole download (s) | Gram stage (s) | Passes (s) | Uploads (s) | Acknowledgement p99 (s) | Memory (GB) | Steal: mean, worst server |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 1 | 1 | 689 | 6.1 | 8.0 | 1.8 | 0.8 | 19 | 1.8 | 1.3 | 10%, 25% |
| 0.4.0 | 1 | 2 | 643 | 5.4 | 7.1 | 1.1 | 1.1 | 17 | 1.9 | 1.4 |  |
| 0.4.0 | 1 | 3 | 611 | 4.6 | 6.0 | 0.7 | 0.9 | 16 | 1.6 | 1.5 |  |
| 0.5.0 | 1 | 1 | 366 | 4.2 | 7.6 | 0.5 | 0.9 | 14 | 1.2 | 1.3 | 8%, 20% |
| 0.5.0 | 1 | 2 | 413 | 3.9 | 8.4 | 0.7 | 1.2 | 15 | 1.4 | 1.6 |  |
| 0.5.0 | 1 | 3 | 368 | 4.4 | 9.4 | 0.8 | 1.3 | 13 | 1.1 | 1.6 |  |
| 0.4.0 | 2 | 1 | 616 | 5.1 | 7.1 | 1.2 | 1.0 | 20 | 2.7 | 1.2 | 8%, 36% |
| 0.4.0 | 2 | 2 | 612 | 5.2 | 7.5 | 1.2 | 1.2 | 17 | 1.6 | 1.4 |  |
| 0.4.0 | 2 | 3 | 532 | 4.1 | 6.1 | 0.9 | 1.0 | 14 | 1.4 | 1.5 |  |
| 0.5.0 | 2 | 1 | 355 | 3.8 | 6.8 | 0.5 | 0.7 | 15 | 1.5 | 1.3 | 10%, 35% |
| 0.5.0 | 2 | 2 | 429 | 4.9 | 7.9 | 0.6 | 1.5 | 16 | 2.3 | 1.5 |  |
| 0.5.0 | 2 | 3 | 382 | 4.3 | 6.8 | 1.0 | 1.1 | 14 | 1.3 | 1.5 |  |
| 0.4.0 | 3 | 1 | 583 | 4.7 | 6.7 | 0.8 | 0.8 | 16 | 1.6 | 1.2 | 10%, 23% |
| 0.4.0 | 3 | 2 | 578 | 4.1 | 6.3 | 1.1 | 1.1 | 17 | 1.6 | 1.4 |  |
| 0.4.0 | 3 | 3 | 618 | 4.3 | 6.1 | 0.8 | 1.2 | 17 | 1.6 | 1.4 |  |
| 0.5.0 | 3 | 1 | 578 | 6.6 | 9.0 | 2.2 | 1.8 | 21 | 1.9 | 1.5 | 12%, 49% |
| 0.5.0 | 3 | 2 | 632 | 5.4 | 8.3 | 1.4 | 1.6 | 22 | 3.1 | 1.7 |  |
| 0.5.0 | 3 | 3 | 549 | 5.4 | 8.6 | 1.7 | 1.5 | 17 | 2.0 | 1.8 |  |

## 3 servers of 2 cores

Each pair of runs had machines of its own.

| Release | Run | Round | CPU (core-s) | Close to first response (s) | Close to whole download (s) | Gram stage (s) | Passes (s) | Uploads (s) | Acknowledgement p99 (s) | Memory (GB) | Steal: mean, worst server |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 1 | 1 | 264 | 10.9 | 16.1 | 4.5 | 4.4 | 73 | 1.6 | 0.8 | 6%, 7% |
| 0.4.0 | 1 | 2 | 330 | 18.5 | 20.7 | 7.3 | 8.6 | 80 | 1.7 | 1.0 |  |
| 0.5.0 | 1 | 1 | 253 | 9.7 | 14.5 | 2.0 | 4.1 | 83 | 2.0 | 0.9 | 8%, 15% |
| 0.5.0 | 1 | 2 | 305 | 14.2 | 19.0 | 2.9 | 8.3 | 87 | 2.0 | 1.1 |  |
| 0.5.0 | 2 | 1 | 169 | 6.5 | 10.6 | 1.9 | 3.0 | 52 | 1.2 | 0.9 | 5%, 8% |
| 0.5.0 | 2 | 2 | 205 | 10.3 | 13.4 | 2.7 | 5.5 | 56 | 1.3 | 1.1 |  |
| 0.4.0 | 2 | 1 | 190 | 8.8 | 12.6 | 3.4 | 3.5 | 54 | 1.2 | 0.8 | 10%, 19% |
| 0.4.0 | 2 | 2 | 269 | 15.3 | 18.0 | 6.2 | 6.5 | 76 | 1.6 | 1.0 |  |
| 0.4.0 | 3 | 1 | 206 | 9.2 | 13.5 | 3.8 | 3.6 | 61 | 1.7 | 0.8 | 6%, 7% |
| 0.4.0 | 3 | 2 | 251 | 14.1 | 15.5 | 6.0 | 6.0 | 62 | 1.4 | 1.0 |  |
| 0.5.0 | 3 | 1 | 183 | 6.1 | 11.1 | 1.6 | 2.7 | 64 | 1.4 | 1.0 | 9%, 15% |
| 0.5.0 | 3 | 2 | 202 | 10.3 | 11.9 | 2.4 | 5.2 | 55 | 2.1 | 1.1 |  |

## Three sites, with the coordinator's site killed at the close of round 3

| Release | Run | Round | CPU (core-s) | Close to first response (s) | Close to whole download (s) | Gram stage (s) | Passes (s) | Uploads (s) | Acknowledgement p99 (s) | Memory (GB) | Steal: mean, worst server |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 1 | 1 | 312 | 5.7 | 7.8 | 1.1 | 1.6 | 36 | 1.8 | 1.1 | 7%, 13% |
| 0.4.0 | 1 | 2 | 352 | 9.1 | 10.8 | 3.8 | 2.4 | 33 | 1.6 | 1.3 |  |
| 0.4.0 | 1 | 3 | 434 | 36.0 | 37.6 | 26.3 | 3.7 | 31 | 1.6 | 1.3 |  |
| 0.5.0 | 1 | 1 | 232 | 5.6 | 8.7 | 0.6 | 1.6 | 31 | 2.1 | 1.2 | 8%, 15% |
| 0.5.0 | 1 | 2 | 233 | 5.5 | 6.9 | 0.8 | 2.1 | 26 | 1.1 | 1.4 |  |
| 0.5.0 | 1 | 3 | 318 | 44.4 | 47.6 | 30.6 | 3.2 | 23 | 1.1 | 1.4 |  |
| 0.4.0 | 2 | 1 | 319 | 6.3 | 8.0 | 1.4 | 1.5 | 42 | 1.9 | 1.0 | 6%, 14% |
| 0.4.0 | 2 | 2 | 335 | 6.8 | 8.4 | 1.9 | 2.3 | 36 | 2.0 | 1.2 |  |
| 0.4.0 | 2 | 3 | 398 | 39.8 | 41.9 | 29.3 | 3.8 | 29 | 1.5 | 1.3 |  |
| 0.5.0 | 2 | 1 | 190 | 6.6 | 10.7 | 1.1 | 1.3 | 25 | 1.9 | 1.0 | 14%, 30% |
| 0.5.0 | 2 | 2 | 247 | 6.4 | 8.3 | 0.9 | 2.2 | 29 | 1.6 | 1.3 |  |
| 0.5.0 | 2 | 3 | 397 | 34.5 | 36.1 | 24.7 | 3.0 | 46 | 2.6 | 1.4 |  |
| 0.4.0 | 3 | 1 | 310 | 6.8 | 9.6 | 1.2 | 2.0 | 40 | 2.2 | 1.1 | 10%, 18% |
| 0.4.0 | 3 | 2 | 343 | 6.5 | 8.4 | 1.3 | 2.5 | 39 | 1.5 | 1.3 |  |
| 0.4.0 | 3 | 3 | 432 | 42.1 | 44.2 | 29.7 | 3.9 | 31 | 1.4 | 1.3 |  |
| 0.5.0 | 3 | 1 | 175 | 4.5 | 7.4 | 0.5 | 1.3 | 23 | 1.7 | 1.1 | 4%, 8% |
| 0.5.0 | 3 | 2 | 263 | 13.1 | 15.0 | 8.3 | 1.9 | 25 | 8.0 | 1.4 |  |
| 0.5.0 | 3 | 3 | 280 | 34.0 | 38.1 | 21.7 | 2.9 | 19 | 0.9 | 1.4 |  |

## Three sites with 200 Mbit/s links

Runs 1 to 3 shared one set of machines, and the later runs another.

| Release | Run | Round | CPU (core-s) | Close to first response (s) | Close to whole download (s) | Gram stage (s) | Passes (s) | Uploads (s) | Acknowledgement p99 (s) | Memory (GB) | Steal: mean, worst server |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.4.0 | 1 | 1 | 485 | 6.2 | 8.0 | 1.1 | 1.5 | 89 | 4.4 | 1.0 | 8%, 15% |
| 0.4.0 | 1 | 2 | 506 | 8.3 | 10.0 | 1.9 | 2.5 | 79 | 3.4 | 1.2 |  |
| 0.5.0 | 1 | 1 | 340 | 6.6 | 9.0 | 0.8 | 1.8 | 89 | 3.5 | 1.2 | 12%, 35% |
| 0.5.0 | 1 | 2 | 440 | 11.1 | 13.8 | 5.3 | 2.1 | 98 | 6.5 | 1.5 |  |
| 0.4.0 | 2 | 1 | 465 | 6.0 | 10.9 | 1.1 | 1.6 | 85 | 3.5 | 1.0 | 9%, 19% |
| 0.4.0 | 2 | 2 | 543 | 6.9 | 10.0 | 1.4 | 2.2 | 84 | 3.8 | 1.2 |  |
| 0.5.0 | 2 | 1 | 519 | 22.3 | 26.1 | 3.4 | 15.4 | 121 | 4.7 | 1.1 | 18%, 57% |
| 0.5.0 | 2 | 2 | 573 | 23.0 | 26.2 | 2.7 | 16.0 | 127 | 12.4 | 1.3 |  |
| 0.4.0 | 3 | 1 | 537 | 9.7 | 12.0 | 2.5 | 2.9 | 97 | 6.1 | 1.1 | 19%, 54% |
| 0.4.0 | 3 | 2 | 730 | 16.5 | 19.4 | 4.9 | 4.6 | 104 | 25.3 | 1.4 |  |
| 0.5.0 | 3 | 1 | 649 | 39.4 | 44.1 | 14.2 | 21.0 | 144 | 30.5 | 1.2 | 27%, 56% |
| 0.5.0 | 3 | 2 | 553 | 25.2 | 27.8 | 7.3 | 13.6 | 108 | 5.1 | 1.3 |  |
| 0.5.0 | 4 | 1 | 306 | 5.4 | 8.1 | 0.8 | 1.4 | 71 | 4.0 | 1.0 | 14%, 24% |
| 0.5.0 | 4 | 2 | 472 | 17.6 | 22.9 | 9.0 | 2.7 | 102 | 5.2 | 1.3 |  |
| 0.4.0 | 4 | 1 | 555 | 7.5 | 10.1 | 1.6 | 2.1 | 91 | 6.2 | 1.0 | 19%, 32% |
| 0.4.0 | 4 | 2 | 642 | 11.6 | 14.5 | 2.3 | 3.3 | 91 | 5.3 | 1.3 |  |
| 0.5.0 | 5 | 1 | 354 | 6.8 | 9.2 | 0.8 | 1.9 | 76 | 3.6 | 1.1 | 18%, 33% |
| 0.5.0 | 5 | 2 | 355 | 8.3 | 10.4 | 2.1 | 2.2 | 70 | 3.1 | 1.2 |  |
| 0.4.0 | 5 | 1 | 510 | 7.1 | 8.9 | 1.1 | 2.1 | 84 | 3.9 | 1.0 | 12%, 23% |
| 0.4.0 | 5 | 2 | 633 | 12.8 | 14.9 | 5.0 | 3.4 | 83 | 3.8 | 1.2 |  |
| 0.5.0 | 6 | 1 | 317 | 6.1 | 10.3 | 0.6 | 2.1 | 72 | 4.1 | 1.0 | 7%, 22% |
| 0.5.0 | 6 | 2 | 329 | 6.7 | 10.2 | 1.0 | 2.6 | 69 | 3.0 | 1.2 |  |
| 0.4.0 | 6 | 1 | 461 | 7.0 | 11.9 | 1.3 | 2.1 | 86 | 4.2 | 1.0 | 8%, 21% |
| 0.4.0 | 6 | 2 | 519 | 10.0 | 13.4 | 2.5 | 2.8 | 81 | 4.0 | 1.2 |  |
