# One anonymous call stopped every native POST at a worker

**Found by** an independent test of workers. A long poll with 4 MiB of body made another address's calls hang for 39 s.

**Cause.** A worker's streams share one HTTP/2 receive window at the core, and a body keeps its part until the handler reads it.

**Fix.** The core reads each streamed body, charged to its source, before the handler runs.

**Test.** `TestAnUnreadBodyHoldsUpNoOtherCall`. **Cost.** One more copy of each streamed body.

**Not taken.** A smaller window for each stream only raises the number of calls that it takes.
