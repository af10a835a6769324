# Review of the last changes

A model that wrote none of them read the product's changes after d5f4be68, and the tests, scenarios and checker rules that lost lines.
It had half an hour, so most of this is reading. Each part says what was also run.

## Found and fixed

| Change | Fault | Reach | Test |
|---|---|---|---|
| 035cf2d1 | A tile's buffer went into a pool of the whole process with its records. Other origins could take it, and answer with the wrong request. | Only a process with two different logs, so tests. An operator has one. | `TestNoRecordComesFromOtherOrigins` |
| 67c7753f | A halt's file was deleted by hand, and made again with the same reason within the second. The audit trail then ended with a resume while the operator was halted. | `lantern halt` writes its own line, so it takes changes by hand. | `TestAHaltThatIsMadeAgainWithinASecondGetsItsLine` |
| 3ecdf6bc | A planted bug quoted a line that had changed. | The tests failed. | `TestEveryBugApplies` |

Each test failed before its fix.

## Found and left

- **4a3ff885 makes three overload scenarios lighter.** With `idle_for = "3s"` their clients drop idle connections, so they no longer use up a door's reserved places.
  The reason is sound, since a door takes the lab for a proxy, and `measure.py` did so already. No bound changed. But figures from before and after it are of different
  workloads, and no such scenario now has a proxy with many idle connections.
- **The refusal of the consortium's directory (775c50ce) cannot tell what a client wants.** In an overload it also meets a client that only wants renewal information,
  or to revoke. The message names the door's own directory, which is not refused. A full queue of newcomers is enough to refuse it to returning accounts too.
- **Two liars can date a door's nonces ahead, if that door is already over five minutes behind** and hears only two honest peers (9d3d94c1). They cannot date them back,
  and cannot move a door whose clock is right: that takes four peers of six. A door five to ten minutes behind was better off before, in that one case.
- **A decision that an earlier release wrote is pruned with the first new snapshot** (0d8e1524). A second start within the lapse then forgets which of its parcels were settled.
  An operator that has caught up by a leap knows no more, so we expect only a repeated proposal. We did not run it.

## The Fermat test (5bee642f)

We worked the bound out again, and agree with it.

- A limb is at most 2^16 + 2^9 after the last carry. So two numbers' norms multiply to about 2^40, and to 2^42 with the weights or the shift.
- 21 levels of sums, 13 of products and the roots give about 242 units of 2^-53, which is just under 2^-45. That is 1/8 of a unit, where 1/2 would do.
- With |x| < 4n and R ≥ 16n, the next x is under 3.1n. That is under Q/4, so the balanced residue is the number itself.
- A modulus that shares a factor with R, and any that the kernel fails, goes to `math/big`. So processors can differ only if the bound is wrong.

We compared 768 moduli with `math/big` in the Fourier kernel, and 1,536 in the IFMA one, at eight sizes from 2,048 to 4,096 bits, on both sides of the change to 128 points.
They had square waves of the largest limbs, were next to a power of two, or were prime powers. Each also had one square of a worst-case x. All agreed.

## Read, with no fault found

| Changes | What we looked for |
|---|---|
| 4dd1bfaf, 766efb32, c2447d16, 99e46bfc | The order of locks; a repeated finalize at each stage; reasons lost between the table and the store; work left in an idle queue |
| b9a7f6c1 | Each shortcut had the library behind it, so nothing new is accepted. JWS parsing is untouched |
| f73758ac | The first release takes any positive tally version in a policy. The program of dae14858 reads a new policy with `instant = false`, and gives the same hash |
| 0d8e1524, 1a4b1b16, 7cd87fb6 | Pruning begins only after the snapshot's sync, and drops only the oldest segments. Kept orders' parcels are spared. No check of stored data is gone |
| 7b09efe7, dc399574 | A missing, short or unreadable fingerprint falls back to the record. The negated point has its own |
| 6b4d3f59, 604ea982, 738b22c4, cbdd84bf, e0961ef0 | The archive's path is served from the start, so no current peer gives a 404 for lack of it |
| 775c50ce, 019feab6, 7b32c8be, 9ae9102a, 20e8228e, a0303743, 94980b34, 3bc93d00 | A signal that stays on after its cause; a port that stays shut; redirects that go round |
| 3ecdf6bc, 22584774 | Thresholds of f+1 and of a quorum, and calls that outlive their caller |

## Tests that changed

| Change | Judgement |
|---|---|
| The tickets' two tests moved to `issuance` | The same assertions |
| The valve's tests | Rewritten for a port that drops SYNs. The bounds on the queue's length went with the mechanism |
| `TestNothingGrowsWithTheNumberOfSlices`, and the simulator's bound on the log | The peak in place of the last size, and a bound that is tighter by the lapse |
| 180324d8, the simulator's second copy of a parcel | The model was wrong: the real log keeps each copy for its own time, and a new test shows that |
| `TestAListIsAwaitedFromPeersOnTheFirstRelease` | Deleted with its code. Such a peer cannot connect |
| 9ef169b3, 8d09c85b | Stricter |
| 994ddab0 | Excuses `alreadyRevoked` only after a 503 for the same bytes, and then demands the entry in a list |

## Run

The simulator with `--amend --revoke` on seeds 880001 to 880120. `-race -short` on `issuance`, `acme/runner`, `origins`, `slicehost`, `serve` and `pace`.

## Not checked

We cut no power ourselves, and opened no earlier release's data. We ran no scenario, no drill and nothing under load, and only 386 of the 395 tests of `internal/acme`, which passed, before our time limit.
We read the assembly's carries, but its butterflies rest on the comparisons. We did not read the documents, the new checker of single calls, or the whole of the renamings 643336d6, 2da9d68b and caf4a466. The last two change no string in the product.
