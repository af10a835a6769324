# A door that was behind called an included request rejected

**Found by** [the check of the promises](../../reviews/promises-checked-after-the-switch.md), once in `churn` at 4afd021a.

**Cause.** The owner had sent its request to three doors. One gave the certificate, and the site took its response down. Another had just restarted, and was a slice behind. It had the request checked afresh,
three operators that had lost their passes in a power cut saw a true 404, and the door said `rejected`. [The earlier fix](rebuilt-door-rejects-an-included-request.md) covered only a door that knew it was behind.
A submission also said `rejected` while the door's own log had the entry in a slice that was still being signed.

**Fix.** A rejection says that the log lacks the request, as `unknown` does, so it now waits for the same barrier: a quorum confirms that this operator has every slice that was signed by then, and the log is read again.
Submissions, status calls and the page all take that one path.

**Tests.** `TestADoorThatIsBehindCallsNothingRejected`, `TestARequestIsRejectedOnlyAfterTheBarrier`.

**Cost.** A call with a rejection waits for one round of pulses. With no quorum it gets `tryLater`.

**Found on the way.** A call that came just as its request was settled read the log too early and the door's own cases too late, and stood in line again. That made `TestCallThatOnlyWaitsForVerdictsLeavesTheRoomToPolls` fail now and then.
