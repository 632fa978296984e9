# No limit covered the memory of many members' transfers

- **Found by:** a measurement of one server while 600 members returned at once.
- **Symptom:** The HTTP worker grew by 2.1 MB for each concurrent upload, and by 0.7 MB for each download of an attachment, without a bound.
- **Cause:** Only each member's own requests were limited.
- **Fix:** Each upload or download of a member reserves its size, up to 2.5 MB, from half of the machine's or container's memory. One that does not fit gets 503 at once,
  which clients retry. Requests without a large body, and the operator's, are never refused.
- **Cost:** A slow transfer buffers less than it reserves, so a server of 2.5 GB refuses the 501st although it might fit.
- **Test:** `tests/server/test_transfer_memory.py`.

## Measurements

One server with `cpu_count = 2`, a 72 MB model, updates of 9.6 MB, and a stand-in worker that computed for 60 overdue members. The [sizing](../../docs/performance.md#sizing) allows 3.2 GB.
No memory cap was set; these are the peaks of the processes' summed proportional set sizes, sampled each second, in one run.

| Phase | Peak | Of it, the HTTP worker | The stand-in worker |
|---|---|---|---|
| Before | 1.15 GB | 0.10 GB | 0.61 GB |
| 600 downloads of an 8 MiB attachment, at 4 Mbit/s each | 1.54 GB | 0.53 GB | 0.61 GB |
| 600 members start a download of the model, drop it after 8 MB, and upload | 2.39 GB | 1.34 GB | 0.65 GB |
| Their round, until its publication | 1.59 GB | 0.80 GB | 0.28 GB |

Every request succeeded at its first attempt.

## Past the limit

1,200 raw HTTP members on one HTTP worker, whose limit was that of a 2.5 GB server: 500 transfers. The load shared three cores with the server. One run each:

| Load | Retry after | Peak | Outcome |
|---|---|---|---|
| Downloads of the attachment, beside a stand-in worker | 1 s | 1.56 GB | All finished in 82 s, after 5,466 refusals. |
| Uploads of 3.2 MB | 2-8 s | 1.96 GB | 637 finished in 45 s, at a rising rate, when the run was stopped. Beside a stand-in worker, they had not all finished after 130 s. |
| A partial download, and then an upload of 4.3 MB | 1 s | Not recorded | **Almost no upload finished in 165 s, while 20,058 were refused.** |

In the second run the HTTP worker used a whole core. The third has [two causes, which are fixed](retries-starve-uploads.md).
