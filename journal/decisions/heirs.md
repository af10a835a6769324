# Who mends a dead door's order

**Problem.** In `seconds-two-dead`, 20 to 43 of 6,000 orders stayed `processing`. Their parcels had been sealed with five or six yeses, and the door and another validator died before they signed.
Only an order's own door could pack it, and the log keeps no proof with which another could. A native owner sends its request elsewhere; an ACME client only polls.

| Option | Why, or why not |
|---|---|
| Never seal early | One slow operator then sets every wait, and a "not yet" still leaves an entry of five |
| The door that is polled packs the order | It would have to find the proof in its evidence, and an owner that polls late gets nothing |
| Only an operator that was left out packs it | It knows whether it has passed the order. But its one restart loses the order |
| **Every operator keeps the orders of entries that are not complete** | Chosen. It has them anyway when it applies the slice, and drops them a second later |

The turns go round from the dead door, three ticks apart, so one heir is mostly enough and a lying one costs three ticks. A door that is up has 30 ticks, since it may have lost its disk.

**Why it is safe.** Another door may pack an order only once the log has an entry of that very request. The key is then fixed, and the order can no longer be called invalid. Any quorum has an honest validator of the first entry, which holds to its stamp.
An endorser takes no stamp from another door, or a liar could bind the spare passer to a false one.

**What liars can do.** They can make short entries that nobody else has passed. An heir keeps 12 MiB of each door's parcels, gives such orders only half of its room, and tries each twelve times.

**Result.** In two runs of 3,000 good requests just after d537ef42, on eleven cores, no acknowledged order was found to be left. The first had 19 second entries.
Four and two finalizes timed out. The one that we traced had been sent to the door as it died, and was never answered.

A hopeless order that shares a parcel with one that gains is entered again with the same validators. The check of the promises saw up to four such entries.

**Not covered.** Heirs keep nothing on disk, so an order is still left if all of them restart within those seconds. With `instant = false` there are none: a door then waits for every passer before it seals.

Later, heirs came to keep those requests on disk: [in the parcel, and with the orders if they last](fewer-copies-of-a-request.md).
