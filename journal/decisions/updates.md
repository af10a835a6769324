# Keeping clients current, and choosing for them

**Problem.** A site's first certificate failed for each client until its next refresh. A client a week offline refused most sites, and one with a slow
clock refused new ones. With one operator down, the updater never saw its view as complete, and fetched up to 136 kB 90 times an hour.

## What an update holds

| With a full window in format 2 | All up | Two down |
|---|---|---|
| The view | 61 to 78 kB | 125 kB and more |
| Its window signatures only | 44 kB | 83 kB |
| **What the reader lacks**, with HTTP headers | 17.6 kB | 13.4 kB |

Seven ML-DSA signatures are 16.9 kB of that. Sending five would save 4.8 kB, and would fail each certificate that the other two validated.

"Since window n" is not enough to ask. A reader may lack a late signature on a window that it has, or an older window that an operator signed last
before it died. So it names each of its windows with the signers. Nearly all readers send the same text, which a cache can key on. A test draws 2,000 pairs of
views, and checks that the update teaches what the whole view would.

The entity tag is a hash of the view's windows and signers, not of bytes. A reader can compute it, so the first request to a new source can be conditional. With
a server's own tags, choosing sources at random would have made most requests unconditional.

A delta can hide a fork, since rows from one side under signatures from the other are only a bad signature. So a failed update is followed by the whole view, and the
newest header is sent even when it is not news. A source that is behind sends nothing. `Refresh` then fetches its view to compare, and the hourly round does not:
two operators that are cut off but still serving would otherwise cost 44 kB each.

An operator that stays exactly two or more windows behind, and keeps signing, costs five more signatures an hour, since every window of a view has a quorum. That is
over the 20 kB. It was left: without the quorum, one liar could make a reader report a fork.

## How often to ask

The old rule was "until all have signed". The new one is "until those who signed the last window have signed this one", within three calls. A source that fails goes to the
back for a day. On a fake clock, against the real server:

| Operators | Calls an hour: most; mean | Most bytes |
|---|---|---|
| All up | 1; 1.0 | 17,616 |
| Two sign two minutes late | 2; 2.0 | 18,209 |
| Two down, one refusing and one silent | 3; 1.1 | 13,366 |

Asking the next source after 250 ms suits a waiting handshake. In the background it would fetch twice from any far source, so there it is 5 s.

## Who gets which form

`crypto/tls` can neither send `trust_anchors` nor show it to a server. The server records the ClientHello in a wrapped listener. The client's side needs uTLS, which
it needs for OpenSSL servers anyway. A marker among the ALPN protocols was considered for plain `crypto/tls` and not built: its list is fixed in the configuration, so it
cannot follow the view, and a server with a list of its own refuses a client that offers only the marker.

So a plain client that is both stale and cut off cannot be served: nothing tells it from a current one, and sending everybody 13 kB gives up the point of the design.

| 400 batches, three sites, real handshakes | Failed | Standalone, at weekly sites after their first day |
|---|---|---|
| Current, or 5 minutes slow, or refreshed only by handshakes | 0 | 2 of 552 |
| Current, with `trust_anchors` | 0 | 0 |
| A day stale, and cut off between refreshes | 0 | 4 of 1,104 |
| Offline since the start, with `trust_anchors` | 0 | all |

The lag went from 24 hours to 25. A client that refreshes daily, just before a close, is 25 hours behind at worst. That extra hour is the 2 of 552.

## The clock

A window proves that its close has passed, so "not yet valid" is left only for a batch that no window shows. A standalone certificate proves the same of its own batch,
and the first design dropped the check for it too. But a device whose clock is reset to 1970, with no view, would then accept every certificate ever issued. It gets one hour.

The draft lets a known head decide alone, whatever signatures a certificate carries. That would take 4 µs in place of 78. The verifier checks them anyway, so that a damaged standalone
certificate fails for the owner who tests it, and not only for the offline clients that it is for. Verifying the compact form is still 4.1 to 4.4 µs.
