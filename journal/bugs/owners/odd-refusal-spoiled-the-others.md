# One door's odd refusal kept `renew` from replacing a listed key

**Found by** a model-run test with one lying door. It also failed a repeated `revoke`.

**Cause.** Any three refusals ended a request, and both cures wanted three alike.

**Fix.** The client goes on until three give one reason, or five have refused.

**Tests.** `TestOneDoorSpoilsNoOrder`.

**Cost.** Up to two more calls for a request that doors refuse for different reasons.
