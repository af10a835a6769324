# A restart ended the retries

**Found by** an independent test of the clients' record. Sites answered 503 for 10 s during a rolling restart. They got no visit afterwards, and 20 of 20 good requests were rejected.

**Cause.** An operator withholds its check while three others say no. That it was one of those three was only in memory, so after a restart it waited for its own retry.

**Fix.** It reads that from its lane.

**Tests.** `lantern-lab sim --outage`, in which a site that is busy for a while counts as good.

**Cost.** After a restart, the operator visits each site again to which it had given a passing no.
