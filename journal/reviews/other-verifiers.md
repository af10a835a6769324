# Other verifiers at draft 9

BoringSSL's `pki` was tried at 698c3e895. It knows no algorithm of draft 5, and takes the compact form at draft 9.

A log in [format 3](../../docs/reference/formats.md#format-3) may follow draft 9 of Merkle Tree Certificates. These results are from TLS handshakes with certificates that the tests' CA made.
OpenSSL is its branch `feature/merkle-tree-certificates` at 17982124b2, since no release has them.

| Client | Compact | Standalone |
|---|---|---|
| OpenSSL, `s_client` | Accepts, given the landmarks file and the hash of every landmark subtree | Refuses, with error 110: it demands the signature of a CA key, and Lantern has none |
| Go 1.26, `crypto/tls` or `mtctls/dial` | Refuses: `crypto/x509` cannot parse the issuer's name, so the handshake ends before Lantern's check | The same |

OpenSSL needs a CA certificate in `-mtc_cas`, with Lantern's CA ID. Whoever holds its key could sign any certificate for that client, so make a key and destroy it.
OpenSSL knows nothing of validators, or of Lantern's revocation lists. It asks for no compact certificate while it lacks the hash of an older landmark subtree, and a window has both only for batches of format 3.
`s_server -tai_chains` picks the right form by [certificate properties](../../docs/reference/formats.md#landmarks-and-properties). No Lantern command writes those: make the chains with OpenSSL's `generate_tai_chain`.

The operators' signatures are the draft's: with a test CA key's added and `-mtc_cosigner_quorum 5`, OpenSSL accepts five of them and refuses four.
`lantern verify` and `Verifier.Verify` parse certificates themselves, and take both forms at both drafts. Chromium 156 reads only draft 5.
