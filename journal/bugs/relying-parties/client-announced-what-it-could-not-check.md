# A client announced a batch in which it could not check the certificate

**Found by** a model-run test with `instant = false`. A validator signed two closes late, the client had lost its source before that, and the proxy sent the compact form.

**Cause.** The client knows whose signatures it lacks, the server knows the validators, and neither knew both.

**Fix.** The client names those operators in `trust_anchors`, by IDs that older servers ignore. The server prefers the standalone form if the certificate needs one of them.

**Tests.** `TestAClientThatLacksAValidatorsSignatureGetsTheStandaloneForm`.

**Cost.** While an operator is down, certificates that need it go in the larger form, even those that it has signed.

**Not taken.** Announcing only batches that all have signed would give everyone the larger form in any outage. A server's record of when the signature came says nothing of what the client's source had.
