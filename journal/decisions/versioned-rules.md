# The rules of a slice have a version

**Problem.** `apply` was frozen, since two releases that differ in it compute two heads. That blocked four cures: ordering key changes, listing an RSA key's usual form, mending past a lifetime, and chaining grants.
Upgrading together is not enough. Stored slices must replay to the same heads, and a slice that is locked when the operators stop may be decided somewhere.

**Decision.** Proposals, changes, heads and endorsements name a version, and a state refuses an earlier one than its own.

- The version is the first byte of a slice's number, which was always zero. So every stored message parses as version 0, with no second parser and no change of size.
- A yes counts only under the version that it signs. A new kind of item therefore needs no gate: it cannot have five yeses under version 0. Only the RSA twin has one, since it changes what an old yes leads to.
- A voter takes a fresh proposal only under the current version. Tendermint never judges again a value that a quorum has prevoted, so an old lock is finished with no code of its own.
- Snapshots and openings have the new fields at their end, and lack them under version 0.

| Other option | Fault |
|---|---|
| Switch by an amendment, at a batch | It takes five approvals and two closes, and until then the new release would need the old account protocol |
| Switch only at a close | Up to an hour with no key changes, and an old lock on the close needs the same care |
| Hash the version into the head's `proposal` | That field is opaque to whoever catches up. A liar could send a version 0 change with that hash, which gives the same head and another state. So it is in `requests`, which the receiver computes |
| Leave it to the yeses alone, with no rule for voters | Liars who lead could waste their turns on slices that take nothing, until the first honest one |

**The releases refuse each other.** The streams' ALPN names were versioned already, but HTTP/2 must be `h2`, so calls still went between releases. The version is now in the peer certificate too.
Workers' paths had three versions, and now share one. The data directory's version is 5.

A peer of another release is no entry of `problems`. The TLS alert is not authenticated, so anyone on the path could make a sound operator unhealthy. It is a field of the peer, and ends the sentence of the fault `isolated`.

**Tests.** `internal/protocol/slicer/testdata/dae14858.gob.zst` has four write-ahead logs that the last release's code wrote, with a snapshot, a close, parcels, seals and a locked slice.

**What failed.**

- The first test of an old lock decided in round 0, and so passed with the rule for re-proposals broken. Its planted bug showed that. Three now precommit nil first.
- To drop the probe for log servers that name no run, I first read tiles whenever the name was missing. That broke the replay of evidence, which has no headers. Such an answer is now judged as it stands.
- The short layout of a policy file stays. It is two lines, and the upgrade drills found consortia for earlier releases with it.
