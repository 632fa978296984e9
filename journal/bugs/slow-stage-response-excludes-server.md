# A healthy server was excluded because its response was long

**Found** in a full-size run on nine servers in which a site was lost, before the changes that exposed it had been released.

**Symptom.** `/compute/resume failed: the connection to server-1 stalled for 8 s`. The round went on with five servers instead of six, and took 98 s instead of 61.

**Cause.** A stage counted as lost once the server's heartbeats had not listed it for 8 s. A server stops listing it when it starts to send the response.
With [copies of Gram matrices](../gram-pipeline.md) at 4,000 rows, that response has 70 MB, and it shares the coordinator's link with the [fetch of the lost tiles](../lost-site.md).

**Fix.** Bytes of the response also show that the stage is running. The hedge time still bounds a response that is far slower than the others.

**Test.** `tests/compute/test_slow_responses.py`.
