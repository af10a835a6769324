# A tenant that answers 429 kept its neighbours out

**Fixed.** [A tester](../../reviews/review-of-the-forecast-and-new-commands.md) ordered 500 names that always answer 429, and then 50 good ones at the same address. Only 8 of those had certificates after 175 s.

**Cause.** The host took nothing, so its pace fell to the least, four visits a second. A front door lets a name in only if the host's queue is under ten seconds long, and it counted all 500.
Each of those goes round up to 24 times, so the queue stayed until their deadlines. Yet accounts take turns in that queue, and a neighbour would have waited for one visit.

**Fix.** While a host refuses names and passes none that it has refused, a claim counts the accounts in its queue, and not their names. A host that is really at its limit does pass such names, and its whole queue counts as before.

**Test.** `TestATenantThatAlwaysRefusesDoesNotKeepItsNeighboursOut`: the 50 took 70 s, and now take under 20.

**Left.** The neighbours still go at the host's least pace until it has learnt a better one. A tenant that refuses each name once and then passes it looks like a host at its limit.
