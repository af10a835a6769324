# A server that agreed on keys only by X25519MLKEM768 was rejected

**Found by** an independent test of validation. **Cause.** The group was left out, to save time. **Fix.** It is offered, as browsers do.

**Test.** `TestRedirectToOddTLS`. **Cost.** One ML-KEM key and 1.2 kB more for each TLS visit.

**Not taken.** A second handshake after a failure: more code, for the same answer.
