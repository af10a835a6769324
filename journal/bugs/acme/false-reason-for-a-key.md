# A P-256 account key was refused because it "must be P-256"

**Found by** an independent test, with a client that drops the leading zero byte of x.

**Cause.** Input that is malformed, sound but not supported, or fails its check shared one reason.

**Fix.** Each has its own: in a JWK, the `oldKey` of a key change, a JWS signature and a CSR. The siblings were a private JWK, a P-521 key, an `alg` that is not the key's, an ECDSA signature in DER, and a CSR with an unknown algorithm, which was "not signed by its own key".

**Tests.** `TestAKeyIsRefusedForItsOwnFault`, `TestASignatureIsRefusedForItsOwnFault`, `TestACSRThatCannotBeCheckedIsNotCalledUnsigned`.

**Cost.** None.
