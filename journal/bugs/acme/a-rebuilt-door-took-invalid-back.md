# A rebuilt door took `invalid` back

**Fixed.** `sim --revoke` failed on seed 53008611, and with `--amend` on 53018419 and 53018879: three of 20,000.

The order's key was listed, so every endorser refused it. An endorser keeps an order's key when it reads the parcel, but its stamp only with a yes.
The order expired, and its door said `invalid`, by a stamp that only its own disk had. It then lost that disk, and got the key from its peers, with no stamp.
So it said `processing`, until the `lifetime` ended one batch later. The order could not have become `valid`.

The simulator lacks the server's second search for a stamp (`lacksStamp`), so it was the first suspect. But no peer has a stamp to find, and `TestARebuiltDoorDoesNotTakeInvalidBack` got the same answer from the real server.

**The fix.** An order's own door cannot tell, if the order has expired with no entry and the door knows it only from peers, with no stamp. It holds the poll, and then answers 503.

| Option | Result |
|---|---|
| Say `invalid` | Not taken. A parcel from before the loss may still be endorsed in this batch |
| 503 at every operator that lacks the stamp | Tried first. It changes a documented answer at six operators which never gave another |
| 503 at the order's door | Taken |

## At any other operator

An operator also says `invalid` if three peers have its stamp. When it then lost its disk, and one of those was down, it said `processing`: `TestARebuiltPeerDoesNotTakeInvalidBack`.

**The fix.** It can have said `invalid` only after the batch that follows the order's own. Within one run it keeps the stamp by which it said so.
So an operator with no stamp cannot tell only if its run began after that, and it then holds the poll. Those that stayed up answer as before.

| Option | Fault |
|---|---|
| 503 unless four peers say that they have no stamp | One of the three can be a liar, and deny it |
| 503 only after the peers have shown that the disk is old | They cannot show that to an operator that has made no order since its backup |

The cost: after a plain restart, an order with no entry and no stamp at three peers gets 503 there for the rest of its `lifetime`, which is one batch by default.

## Without a restart

A store that is salvaged loses orders within a run. That had two effects, both fixed:

| What happened | The fix | Test |
|---|---|---|
| An operator lost the stamp by which it had said `invalid`, and said `processing` | A salvage counts as a start, for the rule above | `TestAPeerThatSalvagesItsOrdersDoesNotTakeInvalidBack` |
| A repeat of the call that made a lost order made it afresh under the same URL, so `invalid` became `pending` | The MAC that gives the salt covers the count of salvages | `TestARepeatedCallDoesNotReopenAnOrderThatDamageHasTaken` |
