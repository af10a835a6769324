# An order that has an entry is mended until it expires

**Problem.** After an outage, the overdue batches close empty within seconds. Three of them ended an order's lifetime, so a short entry could get no successor, though five passers were up and the order was still `processing`.

**Decision.** `apply` takes an order past its lifetime if the item names earlier entries, which endorsers vouch for already. They also vouch that the order has not expired.
That is the same test by which a door calls it `invalid`: a second lifetime, counted from when the first was signed for. No operator's clock has a part in it.

All that assumed one lifetime had to follow:

| What | Now |
|---|---|
| The index forgets revocations at its horizon, so a revoked entry could be mended | Past the horizon, an endorser reads the last window's lists. Held requests did so already, and now share the code |
| A status looked for entries only up to the lifetime's end, so a revocation could miss a late one | It looks further if the request is known to have more |
| Signed heads were dropped at the horizon, so a complete order looked short once a validator was away | They are kept until the order expires |
| Evidence was kept for the certificates of one lifetime | Eight hours more, since no older check gets a yes |
| An operator that has leapt cannot tell | It says "not yet", and its door and heir look again |

| Other option | Fault |
|---|---|
| A fixed number of batches | Any outage can be longer |
| Keep the oldest mendable batch in the state, and advance it only at punctual closes | `apply` could enforce it, but it would be a second definition of expiry, and closes that are always a little late would never end an order |

**Cost.** A short order's request is kept for eight batches at the default, and not three. The lab's judge cannot tell when an order expires, so only the checker and the simulator bound a late entry.

**What is left.** A yes needs a check under 7¾ hours old, and an order's client has taken its challenges down. A longer outage would need each operator to look CAA up again by itself, with evidence of that.
Until then the order waits for a fifth validator, and its reason says so: `TestKnownBugAnOutageThatOutlastsItsChecksLeavesAnOrderShort`.
