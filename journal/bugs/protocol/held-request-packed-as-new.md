# A lying door could enter a held request after every operator had rejected it

**Found by** writing the simulator's rule for requests that an earlier release held. Its liars pack one as new, and without the fix one seed of 700 has the entry after the rejection.

**Cause.** An endorser checked that a request which the door called held was so, and not the converse. A held request is rejected when the batch after its stamp closes. With a lifetime of three,
one that was made just before the upgrade still counts for a batch more, if it is packed as an ordinary request and its site has begun to answer.

**Fix.** An operator that has a request as held says "not yet" to any parcel that does not.

**Test.** `TestWhatAYesNeeds`, "held, and packed as new". **Cost.** One look-up among the held requests for each item.
