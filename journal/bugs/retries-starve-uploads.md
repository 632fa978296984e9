# Past the memory limit, dropped transfers and retries starved the uploads

- **Found by:** the measurements of the [limit on transfers' memory](transfers-exhaust-memory.md#past-the-limit).
- **Symptom:** After 1,200 members had dropped a download, almost none of their uploads finished in 165 s.
- **Causes:**
  - A transfer kept its reservation for 120 s if its client stopped reading or sending without a reset: after a silent drop, a TCP half-close or a TLS shutdown. Only a request with the same credential could end it sooner.
  - aiohttp reads the rest of a refused body for up to 10 s, so each refusal cost a whole upload's decryption, after a metadata read.
- **Fix:** A refusal resets the members' transfers that have been idle for 10 s. An upload is refused before its first read. Its body stays unread, and its connection is reset 0.5 s after the response.
- **Cost:** A client that sends its whole body before it reads can see the reset instead of the 503. On a server at its limit, a transfer that stalls for 10 s must be resumed.
- **Tests:** `tests/server/test_transfer_memory.py`.

## Measurements

One server with one HTTP worker, which shared four cores with the load. One run each.

1,000 raw HTTP members upload 4.5 MB at 1 MB/s, and send the whole body even if they are refused. The limit is 400 transfers.

| | Finished uploads a second | Refusals a second | Median time of a refusal |
|---|---|---|---|
| Before, with retries after 1 s | 5 | 56 | 10 s |
| After | 9 | 109 | 4.5 s |
| After, without retries | 40 | | |

**Retries that open connections faster than a worker can accept them still slow it down,** because each costs a TLS handshake: 37% of the samples. They then wait in the listener's backlog, so a refusal takes seconds.
Letting uploads wait for memory was not built: each waiting one buffers about 1 MB, which nothing would limit. The Python client's delay between retries grows to 5 s.

The next run had a 34 MB model, updates of 4.6 MB, and a stand-in worker for 60 overdue members. The [sizing](../../docs/performance.md#sizing) allows 2.97 GB, and the limit was half of that: 594 transfers.
No memory cap was available. The peaks are the processes' summed proportional set sizes, sampled each second, without the kernel's socket buffers. Refused requests were repeated after 1 s.

| Phase | Peak | Outcome |
|---|---|---|
| Before | 0.86 GB | |
| 600 downloads of an 8 MiB attachment, at 4 Mbit/s each | 1.20 GB | All finished in 32 s, without a refusal. |
| 600 members silently drop a download of the model after 2 MB, and upload | 2.52 GB | All finished in 67 s, after 3,070 refusals, whose median took 4.1 s. Their round was published 6 s later. |
