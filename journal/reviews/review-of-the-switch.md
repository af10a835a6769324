# A second reading of the switch to slices

The switch joined the new core to both doors in one step. This review followed a yes from the wire to the signature, as a lying door would. The upgrade's pledges were not part of it.

It found no way to a forged certificate, an unauthorised revocation or a second head. It found six bugs. Each lay between two parts that were right by themselves, and in code that the simulator replaces with its own.

| Bug | Harm |
|---|---|
| [A deactivation blocked a revocation by key](../bugs/operating/a-deactivation-blocked-a-revocation-by-key.md) | A stolen key could not be listed by its owner |
| [A forged question spoilt a revocation](../bugs/doors/a-forged-ask-spoilt-a-revocation.md) | One liar could have any ACME revocation refused |
| [An invalid order was processing again](../bugs/operating/an-invalid-order-was-processing-again.md) | A wrong answer |
| [Dropped checks stayed queued](../bugs/validation/dropped-checks-stayed-queued.md) | Memory without limit for one liar |
| [A repacked order wrote for free](../bugs/doors/a-repacked-order-wrote-for-free.md) | Disk past a liar's ration |
| [The doors outlived their core](../bugs/protocol/doors-outlived-their-core.md) | Owners waited at an operator that had stopped |

## What holds, by reading

| Question | Why |
|---|---|
| Can a result serve another request? | A native pass is kept by an ID that the receiver works out, over all but the proof. An order's passes are MACs over its ID and each name. Good proofs are remembered by the hash of the whole request. An order cannot be asked about as a native request |
| Can an order get two keys or stamps? | `Grant` binds again under the machine's lock, whatever `Facts` saw |
| Is that synced first? | `Sync` waits for the step that has the order, also if that is already being written, and for the evidence. Neither promise ends on a failed write. A native pass exists only once its evidence is synced |
| Does a revocation need its origin? | No: the judge finds the request from the entry, and compares its key, names and indexes |
| Can a door claim `Held`? | Only where the endorser's own record has the same stamp |
| Is a head visible without its entries? | The synced decision has them. Doors and statuses read only heads that the log has taken, and it takes none past `Stored`. "Unknown" also waits for `Stored` |
| Is the slice in a status answer paid for? | Not in `Status.Size`, but statuses share it, and the listener charges its encoding when that is written |
| Is the open batch safe to copy? | Its tiles are checked against a slice that a quorum signed, from the last window's edge |

## Runs

All were on four cores.

- **The race detector,** just before the fixes: seven operators and a mirror, 315 requests of which half by ACME, 12 revocations, an emptied disk and a power cut. No race, and no violation.
- **The simulator,** with the fixes: seeds 771001 to 771150 of `--amend --revoke` passed.
- **Fuzzing,** at 0d0bed72, a minute on one core for each: the parsers of `native`, `pledge`, `lane` (reports), `tally`, `seal`, `message` and `order` (two), the client's answers, and the calls of the front door and the log server.
  Each had 90,000 to 1,100,000 inputs, and none failed. The slicer's `FuzzLiar` got through only 19 in its minute, which shows nothing.

## Doubts that were not tested

- A check waits in the turn of the first door that asked. If an owner begins at a lying door, its calls at honest ones join a check that the liar may have put behind its own. A new request gets round that.
- A core that has stopped reopens only once the orders and the evidence can be written, since a task may be waiting for them.
