# The verifier: strict parsing, and what it costs

The target was to verify from DER 2.5 times faster than bwesterb/mtc (36baf0c). Both sides parse and verify one P-256
certificate with two names, from a batch of 250,000, against a loaded window of 336. Three runs each, on a shared AMD EPYC machine.

| | µs | Allocations |
|---|---|---|
| bwesterb/mtc | 13.3, 14.3, 14.5 | not counted |
| Lantern, with cryptobyte's time readers | 4.8, 5.0, 5.0 | 13 |
| Lantern, with its own (`go test ./verify -bench .`) | 4.1, 4.2, 4.3 | 9 |

The first version already met the target, so speed alone did not justify a time reader of our own. A differential fuzz
target did: cryptobyte accepts times without seconds, and GeneralizedTime before 2050, neither of which RFC 5280 allows.
That was no hole, since the bytes are hashed into the entry, but the parser claims to take one encoding only. The same
change stopped the check of the CA ID from allocating.

## Checked against others

| Check | Result |
|---|---|
| The draft's accumulated vectors for subtree hashes and inclusion proofs | agree. Those for subtree consistency proofs and covering subtrees were not run: Lantern has neither |
| BoringSSL's five test certificates | three lead to their heads, two are refused, as expected |
| BoringSSL's `pki` verifier (a0689af29), given `lantern heads` | accepts a certificate from a batch of 250,000; refuses it under a changed head |
| transparency-dev/formats v0.1.1 on a checkpoint | verifies all seven ML-DSA cosignatures |
| nginx 1.22.1 with OpenSSL 3.0 | serves the certificate only with `@SECLEVEL=0` in `ssl_ciphers` |

## Found on the way

Saving the policy with decomposed accents in an operator's name changed its hash, with nothing to see in the file. At a
founding ceremony that would look like tampering. Names are now brought to NFC before they are hashed.

Fuzzing name lists found a Unicode label that `x/net/idna` encodes and then refuses to decode. An owner would have heard
of it only from the operators. The encoded name is now checked again, and the input is kept as a test.

## Choosing a certificate on the server

"Serve the older for a day" fails when a late renewal leaves the older less than a day. The selector instead serves the
certificate farthest from both ends of its validity, counting no distance beyond the lag. That one rule covers the usual renewal,
the late one (it switches halfway through the overlap) and the first certificate.
