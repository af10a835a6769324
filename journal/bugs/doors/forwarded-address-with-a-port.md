# Behind a proxy that writes ports in X-Forwarded-For, all clients were one source

**Found by** an independent test: seven of ten clients got 429 for their first account.

**Cause.** `source.Behind` read only a bare address, and otherwise kept the proxy's without a word.

**Fix.** It reads an address with or without a port and brackets. A call from a trusted proxy that names no client, or with the header from a sender that is not trusted, is counted, and one an hour is logged. Operators, workers and mirrors share the code.
`Forwarded` and `X-Real-IP` are not read: a proxy that does not write them passes on the client's own.

**Tests.** `TestSourceIsBelievedOnlyFromTrustedProxies`, `TestAHeaderThatIsNotTakenIsReported`.

**Cost.** None.
