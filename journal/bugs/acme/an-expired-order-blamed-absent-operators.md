# A challenge that met its order's expiry said that too few operators could check

**Found by** reading the orders that [an overload](../../decisions/overload-at-full-size.md#the-second-answer) had made invalid "through the CA's fault". A repeat had 31 of them, and a providers' rush had some more.
All those had 100 names, which lego and dehydrated take one by one. That took two to four minutes, and the scenario's batches last two.

**Cause.** From an order's expiry until the close is published, its door still asks for challenges, and the others refuse by their clocks. The owner was told of those noes,
of the two operators that were out, and to "try again later". No good site was blamed, and no order ended early.

**Fix.** The problem says when the order expired, which name was left, and to make a new order. It needs the door's own clock and some operator's word. Its type is still `serverInternal`, since a busy CA has a part in the delay.

**Test.** `TestAChallengeThatMeetsItsOrdersExpirySaysSo`.

**Cost.** None. Such orders still expire with batches of two minutes, and the lab still counts them as lost.
