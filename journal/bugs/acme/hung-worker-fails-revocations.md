# A revocation that a hung worker had sat on got 503 at the next

**Found by** an independent test of the clients. With operators 400 ms apart and one of two workers paused, 5 or 6 of 12 revocations got 503.

**Cause.** HAProxy moves the call after 26 s, which leaves it a deadline of one second. That suits a poll. A revocation needs a round of account questions, a receipt and five yeses.

**Fix.** The receipt and the yeses get the 5 s of overtime that a change of an account has. A finalize needs none, since it can answer `processing`.

**Test.** `TestARevocationThatAHungWorkerSatOnHasTimeForItsYeses`.

**Cost.** A revocation with too few yeses gets its 503 after 25 s, not 20. After a hung worker that is 32 s, by when a client may have timed out instead.
