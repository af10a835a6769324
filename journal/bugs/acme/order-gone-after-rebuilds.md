# An issued order was 404 at its door, after disks were rebuilt in turn

**Found by** an independent test of leads from the others. Two operators missed its batch and three were rebuilt, never more than two at once.

**Cause.** Finalized orders are fetched only when asked for, and that took three peers that remember.

**Fix.** One is enough, if the log has an entry for the request that its terms and key make. An order has entries for one key at most.

**Tests.** `TestOrderInTheLogIsFoundOnOnePeersWord`.

**Cost.** A search that a liar answers looks up one request more.

## The rest of it

That left an order which every operator that judged it has lost, and a search that ended on four denials before the one peer that knew had answered.
The check of the promises met both, about 1,800 times in `bare` and `bare-hour`. The root was that a peer with a new disk *denied* an order, although its log had the entry.

**Fix.** The entries' requests are indexed by order. An entry's record has the order's terms, key and stamp, which is all that a poll shows, and a rebuilt operator copies it.
So every operator answers for an issued order from its log, ahead of its own store and of any search. A peer answers a search from its log too, and says nothing while that cannot tell.
Three honest operators have signed any acknowledged entry, so four can never deny it.

**Tests.** `TestAnIssuedOrderOutlastsEveryDisk`, `TestNobodyDeniesAnOrderWhileTheLogCannotTell`, `TestDoorOnAnOldDiskDoesNotCheckAnIssuedOrderAgain`, `TestAnEntryIsFoundByItsOrder`.

**What is left.** An order that never got an entry is 404, and not `invalid`, once those that endorsed it have lost their disks.

**A mistake on the way.** At first a door that was still recovering answered 503 at once to the finalize of an order from before its start, and `bare-quorum` lost a Caddy client.
The call is now held while the client can wait: `TestAFinalizeOutwaitsItsDoorsRecovery`.

**The 404 has no fix at the poll.** Every disk is then the same as if the order had never been made, and an order's URL does not give its names or its account. Only copying every finalized order at each rebuild would keep it.

**A trial of that copy.** In about 40 lines, an operator with an empty store asked its peers to name their finalized orders that have no entry, and sought each as a poll does.
It works: in the story of the test below, the order was `invalid` after seven rebuilds. No index has such orders, so each peer reads all its orders: 0.35 s for 100,000, on a busy machine.

It was not kept. It asked once, missed an old disk, and let a liar have any number of scans and searches made. It needs a new message with pages, repeats and a budget, as the accounts' copy has.
Meanwhile, the order was promised nothing, and either answer ends its client.

**Looked at again.** That trial's code was not kept, and it was not written again. A push is no smaller: the reminders of deactivations carry 4 kB a second, so the 100,000 orders that an overload can leave without an entry would take over an hour a round, and need a new mark in the store.
What was false in the 404 was its reason, which said that the order was too old or not finalized. It now names a lost disk too. The status remains.

**The answer is true.** The order was never acknowledged, no disk has its terms, and so no honest operator packs it again. "There is no such order" is then a fact, and the reason names its cause.
Every failed order gets the same 404 one batch after it expires, and so does an open one at a restored door. A copy at each rebuild would put that off by hours, and not if five disks go at once.
`TestAnOrderWithNoEntryIsGoneForGoodOnceAllDisksAreLost` pins that all seven say so, that it gets no entry, and that the owner can order again.

This page first said that nothing could give it an entry. A lying door that has kept the request can, within its lifetime, since operators know their own passes without a disk:
`TestALyingDoorThatKeptARequestCanStillEnterAnOrderThatIsGone`. The certificate is the one that the owner asked for. A 404 was never final: any order gets one at other doors until it is finalized.
