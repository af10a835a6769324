# The date of a yes that is said again

## The problem

Of 100,426 new seeds of `sim --amend`, 1050160 and 1057474 failed `P1 age`: an entry rested on a CAA check that was nine hours old. Both traces have the same five steps.

1. An operator's keys are replaced, and it says yes in its first lane under the new ones, with the true, old date.
2. It restarts, and reads that lane from its disk.
3. It then moves on to the new keys, as every start does once, and `disown` forgets all its dates, the new keys' too.
4. The cut misses the yes, so it says it again. Having no date, it gave the opening of the request's batch.
5. The young copy hid the old one from `aging`, so CAA was never checked again.

## The wrong guess

We first held the simulator to be wrong, since it dates a check nine hours before its request exists, and "no real check is older than the opening of its batch". A real one can be:
a CAA answer may come from a cache that is a minute old, and an order may be tried a minute before its batch opens. So the product could make a yes two minutes younger.

Reading on found a worse way to the same place, which no seed had met. Dates were kept by slot, and never cleared when a slot went to another request. An operator that knew of its yes
only from an outcome list, as after a lost disk, could take the date of whatever had the slot before.

## Options

| | Why not |
|---|---|
| Make the simulator's fault milder | It would hide both |
| Keep the new keys' dates through `disown` | It mends these seeds, and leaves the guess for a lost disk |
| Read the date from the lanes | The lane may be pruned by then, which is why the yes is said again |
| Guess two minutes earlier | Still a guess, and it would tie the node to the validator's cache |
| **Say a yes of unknown date as too old** (kept) | It costs one CAA lookup, by the path that an outage already uses |

The simulator is unchanged, and both seeds pass. `undated-yes-said-again-as-new` and `yes-dated-as-its-slots-last` are the planted bugs.

## What is left

The tally dates a carried yes from the opening of batch t once the request is past its first chance, and an operator that has only its pass of an order dates it a minute before that opening.
Those can be two minutes and one minute too young. The first is a rule of the tally, which only an amendment can change. An honest operator stops counting on a yes 30 minutes before the tally does.
Reports are [dated five minutes ahead](../bugs/protocol/carried-yes-outlasts-its-hours.md), which covers both.
