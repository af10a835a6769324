# A long outage in a handover rejected acknowledged ACME orders

**Found by** an independent test of the wait for departing operators. After nine hours they came back 15 s behind the others, and all ten orders were rejected.

**Cause.** That wait was only for operators that were up. Their old yeses no longer counted, and in the next batch their word is void.

**Fix.** For one `patience` after an outage it is for the absent too, as for any request on its last chance.

**Test.** `TestAfterAnOutageAnOrderWaitsForAFifthPasserThatLeaves`. **Cost.** That one close can wait for `patience` after a restart. Nothing else was tried.
