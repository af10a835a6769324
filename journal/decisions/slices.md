# A core that issues in slices

**Problem.** An owner waited half an hour on average, and stock ACME clients give up after 30 to 90 s. Most of the old core (`node`, `lane` and `tally`, 9,000 lines)
exists to keep one promise: that a request which is held, but not yet checked, will get its outcome. `protocol/slicer` orders only what five operators have already
passed, once a second, so there is nothing to promise. It is dormant: the product still issues with `node`.

[applying-a-slice.md](applying-a-slice.md) has what a slice computes. The rules that changed on the way from the plan each have a file:

| File | What changed |
|---|---|
| [slice-sealing.md](slice-sealing.md) | When a door seals, and when it packs again |
| [something-to-order.md](something-to-order.md) | An unsealed parcel does not keep slices coming, and the wish for a slice is shared |
| [slice-timing.md](slice-timing.md) | Whose clock starts a timer, the timeouts, and which syncs are waited for |
| [slice-signatures.md](slice-signatures.md) | Peers fetch signatures, where a door was to send them |
| [slice-catch-up.md](slice-catch-up.md) | How an operator that is behind gets back |

## What was kept from the old core

- No I/O: effects are data, and one driver orders them.
- Every start is a recovery, by pulses that echo each other and carry the votes inside ([recovery.md](recovery.md)). So is the handover's rule ([handover.md](handover.md)).
- The same Tendermint. `agree` gained a slice's number, labels of its own, and a `Rhythm` that says when a slice is due. Its behaviour for batches is as it was.
- A fetch has a timer for each peer, which no message moves. It is 120 lines where the old one had 600 with its repairer: nothing here has ancestors or forks.

## What was decided

| Question | Chosen | The other way |
|---|---|---|
| Is a proposal applied in a task? | No, inside the step. At 2 µs an entry, 15,000 take 30 ms, and the vote waits for them either way | A task brings a third state for each proposal, and results that come back for a slice that has gone |
| Does the core store its door's requests? | No. The host submits them again after a start, and each packing begins with a look-up in the index | The write-ahead log keeps a minute, and an order lives for two batches |
| How does a request end? | Only after a look-up, in stores that have the last close. So "rejected" never races an entry | Ending by the clock or by the decision alone misses an entry that is still on its way to the index |
| What does a start read? | A snapshot of every 32nd slice, and the decisions since. Writes are pruned a lapse behind it, since old decisions say which parcels are settled | Without those, a restart charges each door for a minute of parcels that are long done |
| Who proposes an amendment? | Any leader, since all fetch it. In the first f rounds a voter that has had one for 2 s refuses a close without any | Only the operator that was given it: it leads one close in seven. And liars could leave it out whenever they led |

## What it takes

From an order's finalize to its certificate, in the simulator's time, on the links of `acme-hour`, with syncs of 5 ms and no time for work.
`go test ./internal/lab/slicesim -run - -bench Wait -benchtime 1x` plays 2,000 orders in 200 s, from one seed.

| | Median | p99 | The timing model expected |
|---|---|---|---|
| All well | 1.39 s | 1.97 s | 1.5 s and 2.1 s |
| Two dead, near or far | 1.76 s, 1.46 s | 2.71 s, 2.32 s | 2.2 s and 3.6 s |
| Two lying, near or far | 1.65 s, 1.50 s | 3.61 s, 3.51 s | the same |
| Every sync takes 250 ms | 6.7 s | 8.5 s | a median of 4 s: [a miss](slice-timing.md) |

`BenchmarkIssue` plays seven cores at 6,400 certificates a second, with real keys and no stores. In one run on a busy AMD EPYC each operator took 65 µs for a certificate.
The core's own steps were 9 µs of that. Nearly three quarters went on checking each seal seven times as it is forwarded and listed, so a host must remember the signatures that it has checked.

## Wrong guesses

- The door sealed after the voter had had its turn, in one step. A door that also led then sat on its own seal until the next event, for up to a quarter of a second.
  No check failed: a transcript showed it, by lacking the proposal.
- A leader sent a proposal's body ahead of the step's sync, since a body promises nothing. But it can have a seal with the leader's own endorsement, made in that same step.
- A door that had leapt over some batches would have rejected an order whose entry was in one of them. The look-up can now say that the index is partial.
- Any leader proposed again the last value that a quorum had prevoted for, as in the old core. But a voter syncs a body only when it precommits, so a power cut could
  leave prevotes and no body, and the log ended. The simulator found it. A leader now cites a round only if it has the body and its parcels, as whoever is locked does.
- A pulse announced signatures as synced once the log had taken them, and the log does not sync those on an ordinary slice. The index was taken never to be ahead of the core,
  and another door's entry to be worth waiting for. [A review](../reviews/review-of-slices.md) found these, and six more.

## Left for the switch

- The pledges of an upgrade. The core starts from any slice 0 that it is given.
- Pulses do not yet carry a peer's room for checks, nor its disk's state.
- A start reads all that the write-ahead log has kept, which is about a minute and a half of parcels.
- The core assumes that the log and the index are no older than its write-ahead log. If one of them alone is put back from a backup, the next append fails.
