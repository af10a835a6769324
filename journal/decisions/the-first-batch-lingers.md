# The first batch of slices lingers for held requests

**The problem.** After an upgrade's pause, [overdue batches closed empty](../bugs/upgrades/overdue-batches-close-empty.md). A slice with entries must be dated before its batch's close, and `apply` wants its endorsements dated within five minutes of it.
Voters refuse a slice that is five minutes old. Together those rules bound the time from a CAA check to issuance, so plain backdating would give up that bound.

| Option | Fault |
|---|---|
| Hold the batch open while it is under five minutes overdue | At an hour, most pauses are longer |
| Date back only revocations, which rest on no CAA check | A leaver's yes is still lost, and its request with it |
| Date endorsements at the close, and judge checks as of some hours later | It fails after those hours, and refuses good checks before them |
| A field for the true time | A new message and a new `apply` |
| **Let endorsers' dates run 10,000 times slower after the close** | Chosen |

An endorser judges a check's age by its true clock. Its date is the close, plus a millisecond for each ten seconds since. So `apply` finds it near the slice, and a voter can still read the true time, and refuses a seal that is five minutes old.
No message, stored byte or rule of `apply` changes. `3e43c57d` prevotes against such a slice once it is five minutes old, and computes the same head if others decide it.

While an operator has held requests on their way, it proposes no close, and prevotes for none, nor for a slice whose date would use the batch up. Once the batch is overdue, endorsers take only held requests, since others may have been called expired.

**A wrong guess.** The first version waited 30 s after the last entry. With a held request that could never pass, simulator seed 7710006 then broke the bound of 15 s on a close. The wait is now 10 s, and the bound stayed.
The simulator's rule "not late" measured a slice's age by its date, so seed 7710054 failed it. For these slices alone it now measures the oldest endorsement, against the same limit.

**Cost.** The pause lasts up to five minutes longer while held requests are entered, and 10 s if one is hopeless. Those slices are dated before they were made.
The batch has 180 of them at most, and the dates leave room for a pause of 13 days. What does not fit goes to the open batch, as before.
