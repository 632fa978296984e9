# Where a full-size round's time goes

## The question for separate machines

One machine cannot hold the target load, and has no distance between its servers. On nine servers of 8 cores in three sites, how long does each phase
take before and after the changes of 0.6.0, healthy, with stand-ins, and when a site is lost and returns? The smallest cluster that answers this has those nine servers, and four machines for the members.
