# The deterministic simulation

**Problem.** The core had passed the drills on real processes, which try a few dozen schedules. Its worst
cases need three or four things to coincide within the milliseconds of a close.
[docs/design/testing.md](../../internal/lab/testing.md) says what the simulation does. This is what it found, and where it was blind.

## Choices

| Choice | Why |
|---|---|
| Checksums in place of signatures, with the real sizes | No simulated liar forges one. A run costs about 35 ms of CPU. Real signatures were not tried. |
| Faults wait for a step of the close | A close takes tens of milliseconds of a period of seconds, so random times seldom hit it. |
| A few kinds of fault in a run, and many of each | Rare coincidences need repeats of one kind. Not measured against an even mix. |
| Heal exactly a quorum | A spare operator hides a stuck one. Four of the five halts below were met with exactly a quorum up. |
| The auditor reads the wire | It sees a contradiction that no single peer saw, and a receipt that only liars could assemble. |
| Rare finds become scripts | A seed is another run after almost any change to the code. |

## Bugs in the core

None broke P1, P2, P3 or P5. Five halted issuance for good, and the rest cost good requests their certificates.
Each is fixed. The names are those under which `internal/lab/sim/bugs.txt` undoes the fix. Seeds are
assigned to a bug by their symptoms; a few of each were traced.

| Name | What happened | Found by | Fix |
|---|---|---|---|
| `hopeless-tip-hides-gap` | **Halt, with liars alone.** The search for missing records walked down from a liar's tip, marked the records as searched, and gave up at the cap. What a reported tip lower on that chain lacked was never fetched. | 2 seeds of 25,000 | A walk that gives up marks nothing. |
| `no-second-report` | **Halt.** After a lost disk, an operator learned its report back from its peers. It named data that only that disk had, so there were four usable reports. | 18 of 9,853 | It reports again after the patience. Peers take a usable report in place of one that is not. |
| `lock-without-prevotes` | **Halt.** It learned its precommit back, and nobody had the prevotes behind it. No leader could propose that value, and it prevoted nil on every other. | 5 of 20,000 | A lock binds only with its prevotes, which are synced with it. |
| `no-abstention` | **Halt.** It came back a round ahead of the others, who needed its precommit to leave their round. | 1 of 25,000 | An operator votes nil in a passed round that a peer is still in. |
| `precommit-without-prevote` | **Halt.** It learned its precommit back and not its prevote, and cast none. The others had four prevotes, which start no timer. | 1 of 94,935 | It prevotes nil. |
| `lane-only-signature` | A liar put its signature in its lane and nowhere else. The tally took the entry as usable, and no published window had the signature. | 55 of 7,085 | A cut's signatures are published. |
| `broken-copy-hides-owners` | An outcome named a liar's copy with a broken proof. An operator that restarted looked only at that copy, and gave no verdict. | 4 of 7,085 | Every parcel with f+1 holders is looked at again. |
| `yes-in-next-lane` | After an outage, a liar's yes in the next batch's lane ended the wait for verdicts. No report could name it. | 1 of 7,085 | The count is checked against the tips that the report would name. |
| `patience-during-recovery` | The wait ran out while the operator was recovering and started no checks. | 2 of 9,853 | It starts again when a recovery ends. |
| `patience-during-pause` | The same, for a paused process. | Reading, then a script | It starts again after a gap in the ticks. |
| `forged-sender-is-charged` | A liar held junk that named an honest front door as its sender, and filled that door's share of the batch. | Reading, then a script | Only what comes from a door is charged to it. |
| `junk-is-urgent` | At its last chance that junk was validated as urgent, and counted in the backlog. | Reading, then a script | Without f+1 holders a check is spare. |

A trace also showed a record that its lane had no room for being fetched again every 50 ms. It now backs off; no test pins that.

The four halts after a lost disk have one cause. Tendermint's liveness rests on gossip: what one honest
process has seen, all will see. A lost disk breaks that, and the Spin model checks only safety.

**Left as a limit.** A liar's broken copy starts a request's two chances. If an outage then keeps the
owner's copy out for a period, a good request is rejected (1 seed of 20,000). Dropping requests that have
no verdicts would break P4 for those with receipts, and checking proofs in the tally would tie it to a
release. The check was loosened for this one case, which it counts apart.

## Where the simulation was blind

- After the first three fixes, 12,000 seeds passed. Reading the code had suggested two halts that they did
  not meet. A fault that leaves one operator the only holder of something, wipes it and ends the storm met
  the first at once, and the second when it also hid a proposal.
- With the lock removed, 6,000 seeds passed. Gossip repairs a split round faster than random faults exploit
  it. It took a fault that hides one operator's decision, and a liar that precommits whatever a peer prevotes.
  Random seeds still catch that bug only once in thousands, and none of 8,000 caught `unproven-valid-round`.
- With a cut one report short, or no recovery, 6,000 seeds passed too. Both now have direct checks. So they
  are caught as broken rules, and not by the harm that would follow.
- One failure was the simulation's own: it made its last request while a healed operator was still paused.

Bugs were still turning up at one in 95,000 seeds, so more are likely at lower rates.

## Planted bugs

`SEEDS=1..1000 internal/lab/sim/plant.sh`. A seed is the first to fail among four workers.

| Bug | Caught by | Check |
|---|---|---|
| `no-sync-before-signing` | seed 3 | P2 recorded |
| `send-before-sync` | seed 3 | P2 recorded |
| `no-fsync` | seed 14 | stopped by itself |
| `small-vote-quorum` | seed 29 | P2 one head |
| `small-validator-quorum` | seed 1 | P1 validated |
| `small-receipt` | seed 1 | P4 receipt |
| `small-cut` | seed 64 | P4 cut |
| `no-lock` | `TestLocksKeepAHiddenDecision` | P2 one head |
| `unproven-valid-round` | `TestLocksKeepAHiddenDecision` | P2 one head |
| `votes-not-restored` | seed 69 | contradiction |
| `no-recovery` | seed 3 | recovery |
| `unknown-without-lanes` | seed 4 | P4 unknown |
| `hold-after-report` | seed 104 | P4 settled |
| `sign-before-close` | seed 22 | P3 not early |
| `sign-before-staging` | seed 5 | P3 whole |
| `unchecked-signature` | seed 28 | P5 checkable |
| `no-replay-memory` | seed 1 | P4 final |
| `no-recheck-after-adoption` | seed 31 | progress |
| `no-patience` | seed 45 | P4 good request |
| `cap-beats-report` | seed 30 | progress |
| `lane-only-signature` | seed 257 | P4 usable |
| `broken-copy-hides-owners` | seed 676 | P4 good request |
| `yes-in-next-lane` | `TestYesInTheNextLaneEndsNoWait` | P4 good request |
| `no-second-report` | seed 474 | progress |
| `patience-during-recovery` | `TestRecoveryOutlastsPatience` | P4 good request |
| `lock-without-prevotes` | seed 379 | progress |
| `patience-during-pause` | `TestPauseOutlastsPatience` | P4 good request |
| `forged-sender-is-charged` | `TestPaddedLaneCostsNoOwnerAnything` | its own |
| `junk-is-urgent` | `TestPaddedLaneCostsNoOwnerAnything` | its own |
| `hopeless-tip-hides-gap` | `TestTipOverTheCapHidesNoGap` | its own |
| `no-abstention` | `TestLockYieldsOnlyToALaterQuorum` | its own |
| `precommit-without-prevote` | `TestMakesUpForALostPrevote` | its own |

## Runs

`lantern-lab sim --seeds 1..100000 --workers 12`, on 12 cores of a shared machine.

| Code | Seeds | Failures | Time |
|---|---|---|---|
| Before the last fix | 94,935, then stopped | 2: `precommit-without-prevote`, and the simulation's own | 9 min 49 s |
| Commit 646aed7 | 100,000 | none | 8 min 38 s |
| Commit 0473474, with 30 workers | 100,000 | none | 4 min 18 s |

The second run covered 516 simulated hours: 370,261 batches, 1,120,731 receipts, 18,264 old or empty disks and
20,442 power cuts in mid-write. It excused the rejection of 783 good requests for a faulty or impaired reporter,
and of 15 for a liar's broken copy. The third no longer allows that second excuse ([overload.md](../decisions/overload.md)), and used the first
777 times in 1,116,658 receipts.

Each of the eight fuzz targets of `wire`, `lane`, `agree`, `tally`, `message` and `evidence` ran for two minutes on one
core with no finding: 1.6 to 4.4 million inputs each, but only 0.36 million for `message`.
