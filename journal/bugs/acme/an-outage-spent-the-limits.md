# Calls that got 503 in an outage spent an address's limits

**Found by** a model-run test of ACME clients. Three operators were down for 25 s, and one address repeated its calls as the 503 asked.
With all seven healthy again, 29 of its 30 key revocations, registrations and changes of contacts got 429.

**Cause.** Each was counted before the door had heard from a quorum. [An earlier fix](failed-calls-spent-the-limits.md) had covered only orders.

**Fix.** A registration, a change and a deactivation are counted once a quorum has answered. A revoked key is counted as its request goes to the core, and refunded if that does not take it.
To refund every failed call was not taken: a client that hangs up could then have RSA keys tested, or keys listed, without limit.

**Test.** `TestCallsThatAnOutageRefusesSpendNoLimit` failed in all five cases before.

**Cost.** A 429, or the refusal of a weak account key, now waits for that quorum. A call whose quorum goes in its midst is still counted, and so is each search for an unknown order or account.
