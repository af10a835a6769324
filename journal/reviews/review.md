# What a second reading found

The verifier, the formats, the state machine, ACME and the front door were read again, claim by claim
against the threat model. Each finding below has a test that failed before its fix. None was a forged
certificate, a second signature or a panic.

## Liars

| Finding | Before | Fix |
|---|---|---|
| A liar names an outcome list's hash as a tip, or in a reminder | The operator was still at batch 0 after a simulated minute, and would have stayed there: the liar's fetch replaced the note that the list was wanted, so every honest answer was dropped | The note outlives other fetches, and lists are asked for first |
| Reminders of made-up parcels | 409,600 names in a second left 225,280 wants, each visited in every pass of repair | A reminder makes no want, and a door gets 2,048 fetches each half second |
| One report names fourteen forks of a lane | 83 holds were taken into a lane with room for 20 | A report has one tip for each lane |
| A long chain of holds on parcels that nobody has | It put off the repair of every peer's data, by a microsecond a hold | Only the peer that named the chain rests |
| 262,144 noes on one request | The tally allocated 101 MB in place of 1.3, and sorted them all | It keeps one no for each operator as it reads |
| A liar puts an ACME order in its lane with its own key and a broken proof | An operator that had missed the order believed the liar, kept that key, and told the owner that the order had failed | A claim needs f+1 verdicts |
| A peer makes many ACME calls at once | Sixteen calls took sixteen goroutines that check signatures | One at a time, as an honest peer sends them |
| An answer of a million empty objects | The client decoded them all | It counts items first |

The simulation had found none of these. Its liars name only real tips and parcels, its clock sees no cost, and it
leaves out ACME.

## A flood of status calls

Seven operators with `GOMAXPROCS=2` and a period of 10 s. 800 connections each asked operator 1 about 1,000
requests, over and over, for 20 s; `internal/operator/drill_test.go` has the same flood. Meanwhile another address submitted one request there and asked for its status,
over and over. One run each, on a machine with a load of about 140 on 32 cores.

| | Before | After |
|---|---|---|
| Close to publication at operator 1 | 0.8 s and 9.1 s | 26 ms and 21 ms |
| Receipts for the other client | 2, and 1 failure | 32, and none |
| Its longest wait for a receipt | 3.4 s | 14 ms |
| Its longest status call | 5.4 s | 1.3 s |
| Calls of the flood that were answered | 10,264 | 2,432 |

Status calls had shared the loop's queue with the peers' parcels, and every call was a runnable goroutine. They now
have their own queue, and take turns on all cores but one. The cost is in the last row: with two cores, look-ups get one.

## Sharing the door

A fixed limit for each source would hold back a provider while the door stood idle. So calls, bytes and connections
have a common part, as large as the old limits, and a reserve for sources that hold little.

Room in a batch cannot be shared so, since what is taken is not given back. Requests are free to make, and one address
could fill a batch through three doors. It now has a fixed sixteenth at each. Slowing heavy sources only under overload
was the other option. It was not built: the default `capacity` runs out long before validation does, and then there is
nothing left to share.

## Fuzzing

All 54 targets ran for at least two minutes on one core, with `.ci/fuzz`, and none found anything. The two that reach
deepest are slow, and ran for eight minutes more on two cores: 1.5 million inputs for `FuzzLiars`, and 320,000 for
`FuzzClientCall`. Both were still finding new paths.

## The log, the audit and the tools

The store, the read server, the follower, the audit, the status page, `lantern request` and the lab's judges were read
next. Nothing was found that loses a byte of the log or serves a wrong one. Most findings were checks that said yes too easily.

| Finding | Before | Fix |
|---|---|---|
| A source shows a forked or unsigned view once, and then the right one | The audit threw its proof away, and said `ok` | What the survey proves stands |
| A quorum cosigns a checkpoint with another root | `ok`: only its size was compared | It is held to the view |
| Two mirrors stop together, and no operator answers | Each vouched for the other: `ok` | Only references vouch |
| A source is over a window behind a restarted mirror | The mirror blamed it at every poll, for a window that the store had not read | The store notes the window |
| A second `lantern request` in one directory | It took down the first one's responses | The directory is locked |
| A mirror has seen a fork | Its status page said nothing | It warns |
| Two operators give no verdict, and a third says no | `lantern status` put the four healthy ones at 85% disagreement | Lapsed requests do not count |
| A scenario bounds `on_time`, and no request is early enough to count | The bound passed | It fails. No scenario had relied on it |

`duplicates` lists 125 pairs. Most are import blocks, and the rest are alike only in shape, but for a test's set-up and a
`must` helper. What was really written twice it did not list: the check for conflicting windows, the inflating of a
bundle, and the `--policy` flag.

## Three runbooks, tried

| Runbook | Fault, under `lantern-lab up` | What was in the way |
|---|---|---|
| Stale mirror | A dead source, a stale source, and a limit on file size | Health says nothing of a disk that cannot be written, so the runbook now reads it from the sources' states. A source that was shutting down was logged as busy |
| An operator disagrees | A site hidden from one operator | Nothing listed an affected request, or the others' releases. Hence `observations --failed`, and `Release` in `lantern status` |
| Validation is behind | A silent resolver; 16 connections and a slow host | With one slow host, 42 checks were pending and only 4 connections open, which matched no sign in the table |

## Stock tools

No Ed25519 signature was added to checkpoints. Given the operators' keys as vkeys, which nothing printed before
`lantern vkeys`, torchwood 0.10.0 verified a live checkpoint at five of seven, and Tessera 1.0.4's `fsck` checked the whole log under
one operator's key. A key for the log would be one party's word, and a second signature by each operator would only serve older tools.

Newer OpenSSL does not let a Go client reach nginx: 3.6.5 and 4.0.1 end the handshake as 3.0 does. Neither TLS 1.2 alone nor
`SignatureAlgorithms` helped. Traefik serves the same certificate to the same client.

## Left as it is

- Verdicts on made-up requests cost about 1.5 GiB a lane ([the lab's flood](../decisions/lab.md)).
- A liar can crowd out the honest claims to an ACME order. The owner then gets a 404 from the operator that missed the
  order, and must ask another.
- A lying front door can have each peer keep 10,000 deactivated ACME accounts a period, for ever.
- The status page's 20 pages a second are not shared out among sources.
