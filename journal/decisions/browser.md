# Five of seven in a browser that knows one CA

**Problem.** Chromium 156 verifies Merkle Tree Certificates against a list of heads that it takes on trust, or against one CA
key and a cosigner. It ignores the validator list. So a certificate could load whose batch only three of its validators have signed.

## Options

| Option | Result |
|---|---|
| A CA key, so that standalone certificates load | Not built. One key and one mirror could then issue, and by Chromium's source the key alone once its issuer list is 70 days old. The field may not be empty, so it holds six bytes that are no key |
| List only the batches that all seven have signed | Needs no entries. But with one operator down no new site loads, and Lantern promises service with two down |
| List every head, and revoke the entries that are short | **Chosen.** The promise holds exactly. It costs reading the batches that someone has not signed |

Every entry has five validators, so a batch that all have signed is never read. The rest are read once, and the result is kept in the
profile. It stays true while the signers are the same, or if they have grown and nothing was short. Without that memory, the 336th hour
of an outage would cost 5 GB on every run.

| `lantern heads --chromium`, 336 batches of 20,000, on a busy machine | Time | Revoked |
|---|---|---|
| All have signed | 0.02 s | 0 |
| Two operators killed, one batch to read | 0.06 s | 0 |
| The only source hides two operators' signatures on the whole window | 15.9 s | 235,637 |
| The same again | 0.19 s | 233,472 |

The worry was that Chromium would refuse so many ranges. It loaded the page with that file of 4 MB. A full window of 84 million would
make the file twelve times as large, which was not tried; a second source avoids it.

Heads and revoked ranges are in one file, replaced by rename, so no crash leaves a head without its ranges. If a batch cannot be read the
old profile stays. Revoking that whole batch was the alternative, but it turns a source's outage into sites that say "revoked".

## What the drill must not be fooled by

Chromium gives `ERR_CERT_AUTHORITY_INVALID` for a forgery, and also for everything before it has read the profile. So the drill first waits until
a genuine site loads in the same process, and looks for `VerifySignedData failed` in the network log. The certificate that is refused as revoked
is then shown to load once the profile is written from honest sources. The lab's start page retries instead of waiting a fixed time, for the same reason.

## The move to draft -07

Chromium's later source drops every issuer that is not marked as -07, and 156 refuses the -07 form. No certificate suits both. The drill fails
on any version that `chromium.Versions` does not name.

The text of -07 was not at hand. This list is from the working group's changes after -05, from implementations of -07, and from C2SP mtc-tlog,
which follows -08. Check it against the draft before starting.

| Change | Where | Cost |
|---|---|---|
| The issuer's attribute gets its assigned OID, and its value is a RELATIVE-OID in place of text | `mtc/der.go`, `IssuerName` and `readIdentity` | It is hashed into every entry, so it needs a new batch format with an agreed boundary, as format 2 did. Old entries stay readable |
| The proof's algorithm becomes 1.3.6.1.5.5.7.6.67 | `mtc/der.go` | Not hashed |
| The list of signatures has a 24-bit length | `mtc/certificate.go` | Not hashed. What a cosigner signs is the same |
| Landmarks are listed with their expiry | `mtc/landmark.go` | The expiry is the batch's notAfter |
| The issuer is marked as -07, and the browser's other fields may have moved | `internal/cli/chromium/files.go` | Run the drill |
| The extension `trust_anchors` may get its assigned number | `mtc/landmark.go` | Read both for a while |

Nothing outside `mtc` and that one file spells the draft's bytes, but for the checker, which has its own reader on purpose.

**Go is what blocks it.** Go 1.26's `crypto/x509` refuses a RELATIVE-OID in a name, and
`crypto/tls` parses a peer's certificate before any hook runs. Every Go client, and every ACME client written in Go, would fail. Move once a Go release
parses it. Certificates of both drafts would then be live for 14 days, and a browser would take only one kind.
