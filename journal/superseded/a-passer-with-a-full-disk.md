# A passer whose disk is full

A run of `acme-reissue` rejected 63 good requests while one operator's disk filled, and [its report was lost](measuring-the-entrance.md). We tried four kinds of full disk at operator 1,
for 16 s, under 500 orders of stock clients. Three in ten of the sites lied to operators 6 and 7, so their orders had exactly five passers.

| At operator 1 | Rejected after a receipt | With the fix |
|---|---|---|
| No room for observations | 14 | 0, 2 |
| No room for orders | 10 | 0, 0 |
| No room for any file | 0, 0 | 1, 0, 1 |
| Nearly full, and the doors' shares spent (a throwaway build) | | 0 |

The orders that we read had passed before the disk filled, and got their receipts two seconds after it. A finalized order needs no room, so operator 1 held them, and it went on sending heartbeats.
The door took both for signs that a yes would follow. Operator 1 had known for two seconds that none could.

Now a heartbeat says that its sender's disk fails, and a door does not count on that passer. Nor does such an operator hold anything, or answer a ping. The order waits, and is issued if the disk
comes back before it expires. Where all files fail the node stops, and by our reading the first run's one order had a ping answered meanwhile. So an operator whose node is down answers none either.
Only the last figure in each of the first three rows is with the rules on holds and pings.

These orders are still lost if the disk stays full, with no receipt: two operators that are lied to and one that cannot write are three. A passer can also still fail between its hold and its verdict,
which may be the last runs' three rejections. We did not trace them. To show the receipt of such an order only after five yeses would be exact, and would need no pings.

## The 63 are not explained

That run's disk was said to be nearly full, which breaks no receipt here. It may also have been full for moments. And the lab counts an order that becomes invalid at its challenge
as wrongly rejected, as one did in these runs, so the 63 need not have had receipts.

## What failed

We first also left out peers that are recovering, since a full disk restarts a node again and again. `ci/bare-quorum` then rejected 24 and 109 good orders. A restart counted as 4 s of silence in place of 2.6,
which is over that scenario's time-out, so doors stopped waiting for an honest operator and went by two liars' passes. A restart that takes over 3 s would do that in any build.
