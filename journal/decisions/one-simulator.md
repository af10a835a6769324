# One simulator, over the seam of ACME and the log

**The problem.** `slicesim` had the real log, one account that never changed, and made-up proofs. `sim/orders` had real orders and accounts, and a core of one line: five yeses issue an order.
Neither ran the code that chooses a status. Most of the known wrong answers lay between the two, and testers had found every one of them by hand.

| Option | Result |
|---|---|
| Run `internal/acme` and its runner under `synctest` | Not taken. Goroutines and `select` do not replay from a seed, and the real stores have their own threads |
| Give `sim/orders` a log | Not taken. It would have needed all of `slicesim`'s faults, liars and ledger |
| Run both machines in `slicesim`'s operators, and move each decision of the server into `internal/protocol` | Taken |

So `Order.Status`, `Order.MayHaveEnded`, `Machine.Show`, `account.ByID`, `ending.Judge` and `account.Vouch` run in both. What is left in `calls.go` is the order of those calls, the lease's arithmetic, and
a copy of how `slicehost` reads an entry's signatures. That copy is the weak point: a change to the server's glue is not tested here until someone makes it twice.

Signatures are real, since a liar's best tricks are with true signatures in the wrong place. Each proof is verified once in a run. Made-up orders stay, for flaws and eight-hour-old checks.
The old plans about slow operators and withheld yeses are `--steady`, now with the real core's doubts.

## The audits

They use no table or rule of the product. The simulator knows who signed each JWS, keeps its own history of each key, and remembers the first final status that any door gave.

| Audit | Planted bug | What it said |
|---|---|---|
| An ended key gets no entry | `a-liar-hides-an-orders-signer` | `ended key: slice 10 takes order …, signed by key …, which slice 7 ended` |
| A key serves one account | `two-changes-take-one-key` | `two accounts: slice 2 gives key … to account …, and the log has it in another` |
| A final status stands | `an-old-disk-goes-unnoticed`, `an-end-is-told-at-once` | `taken back: door 2 says that name 0 of order … is valid, and said at 49.9 s that it was deactivated` |

Random faults seldom fall where these matter, so some are aimed. Liars gather yeses just before a key's end and show the seal after it. Two accounts ask for one key at once.
A door is backed up, made mute, asked to deactivate an authorization, and restored as soon as it has answered. Every door is asked again after each start.

Two things are allowed, and counted.

- A door that has not itself given a final status may say `processing` after another has. It may lack a signature for a moment, or the stamp of an order that the endorsers refused. A stock client asks only the order's own door.
- An order that was `invalid` by its stamp may get an entry once more than f operators have lied or lost a disk since it was made. Only disks have a stamp.

## What it found

| Finding | How often | Cure |
|---|---|---|
| A door said `valid`, restarted, and said `processing`, since it could not tell | 9 of 300 seeds | It holds the poll, and then answers 503 |
| A rebuilt door said `processing`, since only an old head had one validator's signature | 1 of 700 | While it is forgetful and a peer claims those signatures, it cannot tell |
| A door said `processing` once too few members announced that they store the signatures, after a handover | 1 of about 3,000 | The same hold, and then 503. The native API still says that it is waiting for them |
| `invalid` on the peers' word for a stamp could become `processing` | By reading, while tracing the first | The same 503 |
| [A barrier counted the wrong members in a handover](../bugs/protocol/a-barrier-crossed-a-handover.md) | 1 of about 5,000 | Fixed |
| A door whose clock had just stepped called a request sealed, by a seal that it had itself dropped | 1 of about 6,000 | It packs the request again, and says nothing. A unit test stages it only if the replies come in one step, since the door otherwise gives the parcel up first |
| [A mute peer held up a refusal](../bugs/protocol/a-mute-peer-held-up-a-refusal.md) | One old seed | Fixed |
| [A rebuilt door took `invalid` back](../bugs/acme/a-rebuilt-door-took-invalid-back.md) | 3 of 20,000 | The same hold, and then 503 |
| [A revoked entry left its request waiting](../bugs/protocol/a-revoked-entry-left-its-request-waiting.md) | 1 of 20,000 | Fixed |

## Two runs of 20,000 new seeds

The first ran at dbf027b7, and six seeds failed, from the three causes named here. The second ran at e135e078, which has their fixes, on seeds that nobody had tried. It passed whole.

| `lantern-lab sim` with | First run: seeds | Failed | Second run: seeds | Failed |
|---|---|---|---|---|
| `--amend --revoke` | 53000001..53006000, 53014001..53020000 | 4 | 55000001..55006000, 55014001..55020000 | 0 |
| `--revoke` | 53006001..53010000 | 1 | 55006001..55010000 | 0 |
| `--outage --amend --revoke` | 53010001..53011500 | 1 | 55010001..55011500 | 0 |
| `--bare --amend --revoke` | 53011501..53013000 | 0 | 55011501..55013000 | 0 |
| `--steady` | 53013001..53014000 | 0 | 55013001..55014000 | 0 |

Of the second run's 19,000 seeds with faults, 14,316 began with `instant = true` and 4,684 with `instant = false`. A seed costs about 0.7 s of CPU.

A third run, at 206daac2, passed whole too. It had `--amend --revoke` for the seeds 70000001..70010000, `--revoke` to 70014000, `--outage --amend --revoke` to 70017000, and `--bare --amend --revoke` to 70020000.
A fourth, at 99726834, had the same four mixes over 70020001..70025000, and [one seed failed](../bugs/testing/an-order-is-not-submitted-again-after-ten-hours.md).

## Wrong guesses

- The first status audit forbade `processing` at any door after a final status at any other. Only a round of questions for each poll could give that.
- Five failures were the auditor's. It counted on an operator that had left, took a refusal's reason from a later slice, judged expiry by a policy 2 ms newer than the operator's,
  took a key's new account for its registration, and probed a door that was about to leave. The last made a run go on for ever, so a run that does not end now fails.
- So was seed 53005846 of `--amend --revoke`, where an order kept six short entries, and seed 53019795. Its owner had signed two finalizes, and a lying door showed two honest operators the other key first.
  The audit already left out an operator that has another key, but knew only of keys taken with a yes. A real order takes its key before that. The audit now also reads the order, and excuses only the key of the owner's other finalize.
  Such an order needs the liars' signatures, since only three honest operators can endorse it. An endorser could change keys once the log has an entry, but that loosens the rule of one key, and was not tried.
- One was the made-up log's, which copied a peer's windows and not its signatures on slices. It now copies both at once. The real follower takes the second a request later, and no run covers that moment.
- `TestACloseEndsNoOrderThatIsSealed` failed when the account machine drew from the random source. At dae14858 it passes on 9 of 20 seeds, so it passes by luck.
  It is unchanged, and runs with no accounts start neither machine. With syncs of 250 ms and a period of 6 s, one to four orders in 200 are lost on the other seeds.
