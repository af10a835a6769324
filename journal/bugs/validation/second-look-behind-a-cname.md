# Behind a CNAME, the second look was answered from the cache

**Found by** an independent test of validation. An owner mended a CNAME that led to a TXT record with a TTL of 1 s, and 5 of 5 good requests were rejected for the old value.

**Cause.** The wait was the least TTL of the chain. **Fix.** It is the greatest, for CAA too.

**Test.** `TestTheSecondLookOutwaitsEveryLinkOfAChain`. **Cost.** Such a final no comes up to 10 s later with the shipped resolver. Nothing else was tried.
