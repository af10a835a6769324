# A second address lifted the bound on a host's connections

**Found by** an independent test of validation. Sixty names, each with a closed address of its own, had 28 of 32 connections at one silent host.

**Cause.** Only the scheduler counted, and it does not know which address a visit will reach.

**Fix.** Each checker also counts connections by address, or /64, as it dials. One account may have seven eighths of them. A name that finds its host full is tried again, and is not blamed.

**Tests.** `TestAnAddressOfItsOwnDoesNotLiftAHostsBound`, `TestAnAccountLeavesItsNeighboursSomeOfAHost`.

**Cost.** A lock for each connection. Such a name waits up to 15 s, and accounts take no turns for those places. Each worker counts by itself.

**Not taken.** Counting a redirect's target: anyone could fill a host's share by redirects to a slow page of it.
