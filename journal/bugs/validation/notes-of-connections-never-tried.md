# Observations recorded connections that were never tried

**Found by** a review of the scheduler, and shown by an independent test of validation: 126 attempts were noted as timed out, and the firewall saw 86.

**Cause.** A name that waited behind another at the same address was given that one's result, with its hops.

**Fix.** Its note has no hops, and its reason says that it was not tried, and why.

**Test.** `TestNamesBehindOneFirewallShareASocket`. **Cost.** None. Nothing else was tried.
