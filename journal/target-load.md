# The target load

The target is 5,000 members, 2,000 of them live, with the 100 MB model on nine servers of 8 cores.

## Reports

One report of 5,000 members with 4,000 evaluations, in CPU time on a saturated AMD EPYC VM (the best of three):

| Step | Before | After |
|---|---|---|
| An anonymous reader's view, with its JSON | 19 ms | 1.1 ms |
| The next revision: decoding | 52 ms | Only the new evaluations |
| The next revision: building | 407 ms | 156 ms |
| Builds for requests that queue while evaluations arrive | One each | One for all |

An anonymous report lists every other member's rounded score, so its size, and that 1.1 ms, still grow with the members.
Serving a revision that is up to a second old would have been simpler, but a member would then miss its own evaluation.

## The question for separate machines

One machine cannot hold this load: the stored updates take 170 GB, and a round needs over 2,000 core-seconds. Does it run on nine
servers of 8 cores, within 10 s from close to download, 3 s for the acknowledgement p99, 1 s for the p99 of the status and reports, and 6 GB
a server? Where do its time and memory go? The smallest cluster that answers this has those nine servers, and 32 cores for the members.
