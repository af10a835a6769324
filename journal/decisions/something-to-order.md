# When there is something to order

**Problem.** An endorsed parcel is dropped only when decided slices show that it has lapsed. So the plan said that any unsettled parcel is something to order, or
an idle consortium would hold it until the close. Built so, it had two faults.

1. One parcel that gets four endorsements is never sealed, and cost 60 empty slices, each with seven signatures. Each repack began that again. In a test, one
   request that too few would endorse cost 118 slices in two minutes.
2. Operators do not hold the same parcels. One that alone has something to order times out and votes nil, while the rest stay idle. No slice comes, so its parcel
   never lapses, and its vote in the next slice's first round is spent. If the door's seal reached nobody, the request waited for the close.

## Options

| Rule | Empty slices for one parcel that is given up | A seal or a full budget that only one operator has |
|---|---|---|
| Any unsettled parcel: the plan | 60 | Waits for the close |
| Send an old seal again | 60 | Mends a lost seal. Not a full budget, nor a seal that was settled while its holder was away |
| **Only an old seal, or a door that has used a quarter of its budget; and a pulse says so to all** | 0 | Slices come until its holder leads, or until the parcels lapse |

The few parcels that are left cost at most 8 MiB for each door, and go at the close.

One liar can now have a slice made at every tick, by saying that it waits. It could before, with one parcel a minute. A liar that says so to only two operators
makes those vote nil in round 0, which costs that round if the liars abstain too.

## Old seals

A seal that is listed twice gains nothing, so it seemed harmless. But everyone has dropped its parcel, and fetches it again from three peers. By calculation a lying leader
could so move 168 MiB to each operator in each of its turns. A voter now refuses, before it fetches anything, a fresh proposal with over 1 MiB of parcels that are settled or have lapsed.
An honest leader would break that rule after a replay, which does not say what its slices listed. So a replay drops every seal.

`TestAParcelThatIsGivenUpCostsNoSlices`, `TestASealThatOnlyItsDoorHasIsListed` and `TestOneDoorsParcelsTakeABudgetAndLapse` have the first three cases, and
`TestALeaderCannotHaveAllFetchSettledParcelsAgain` the last.
