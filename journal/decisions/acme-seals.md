# An ACME result that outlives its operator's disk

## The problem

With half of its load through ACME, `scenarios/ci/lost-disks.toml` rejected 26 to 30 of 900 good requests. It had been put down
to three faults at once. Reading the failures showed three causes, and each was a wrong answer of the front door's:

| Seen | Cause |
|---|---|
| "4 of 7 operators passed it … this operator has no result" | Two were down, five passed the challenge, and one of those lost its disk while finalize waited out the outage. The door then acknowledged an order that could not be issued |
| "the certificate is in the log, but does not verify" | The door gave the order up two batches after its entry. The missing signers came back moments later |
| "the order is invalid", with no reason | A door on an old disk did not show an order as finalized, though it had acknowledged it |

A native request survives the first, since its response is still on the site. A stock client has taken its response down.

## Options for the first

Only the last was built.

| Option | Why not, or why |
|---|---|
| Try the challenge again at finalize | Passes the drill, whose sites never take a response down, and does nothing for a stock client |
| Ask the witnesses before acknowledging | Another round trip for every order, and it turns the rejection into a refusal. The disk can still go a moment later |
| Believe the door, or f+1 peers, that this operator passed it | An operator would say yes on others' word |
| The witness signs its result, and asks the door for it if need be | A signature for each name, timers, and a door that must be up |
| **The witness MACs its result, and the MAC travels in the request** | It is the operator's own word, and the receipt covers it. No new message or wait |

The key is derived from the operator's key file, which is not in the data directory. The MACs of an order's names are XORed, so
a request grows by 113 bytes whatever its size. The result is still synced before it is given: the seal is a second copy.

A liar can strip the seals from a copy of the request. That matters only to an operator that has also lost its disk, and makes
it say no, never yes. It now [asks the door for its own](../bugs/acme/liar-strips-passes.md).

After the three changes, three runs of three issued all 900.

## What cannot be fixed

An operator that never saw the challenge has nothing to remember. So an order needs five of those that passed it to give a
verdict and sign. With 6 and 7 down for the challenge and 5 down from just after the [receipt](../superseded/acme-passers.md), it is rejected, though no more than two were down at
once. The door cannot know at finalize who will stay up, and refusing every order with
only five passes would stop ACME whenever two are down.

## More of the same kind

Scenarios aimed at recovery found two more. A door that was catching up made orders on a stale window; the others
refused them as expired, and the owner was told to check its servers. A door whose clock jumped ahead ended good orders. Now a door
makes no orders while its operator takes no requests, an order expires by the log, and a witness's refusal of an order is the
CA's fault. The test for the clock then showed that a rate limit charged while the clock was ahead lasted that much longer.

Random faults found a last one. Each name of an order could pass at five operators, but not the same five, and the door gave a
receipt for an order that was then rejected. The door now counts for a name only those that passed the names before it. It waits
for a missing one as in any outage, and otherwise fails the authorization, before there is a receipt. Asking the others again about
the earlier names was not built: it means keeping every signed request, and some clients take each response down in turn.
