# ACME's tests across the switch to slices

Tests that only lost the word "receipt" are not listed. In `internal/acme` a stand-in core now has the real desks decide by `verdict.Decide`.

## Replayed

| Story | Now |
|---|---|
| No receipt before five yeses, with too few passers up, or at another door | `TestNoPromiseBeforeFiveYeses`, `TestNoPromiseWhileTooFewPassersAreUp`, `TestAnotherDoorPromisesNothingForAnOrderWithNoEntry`: finalize gets 503 |
| An order names its request only with a receipt | The ID promises nothing now, and finalize's 200 does: `TestSlowFinalizeSaysProcessingOnlyOnceSealed` |
| `valid` waits for every reachable operator | `TestValidWaitsTwoSecondsForTheRest` |
| An order keeps a sixth passer; the simulator's plan `spare` | `TestLatePassersBecomeSpares`, `TestALatePasserTakesThePlaceOfOneThatDies`; the plan `laggards` |
| Known issues: a slow sixth slows every order, and a long order misses the close | `TestWithOneDownASlowOperatorCostsTwoSeconds`, `TestASlowSixthCostsALongOrderLittle` |
| Known issue: `replaces` at an operator that missed the request | `TestAnOperatorThatMissedARequestShowsWhatItReplaces` |
| Known issue: a late answer is lost with its worker | `TestPollThatWaitsForTheCloseIsParkedOrAnsweredAtOnce` |
| Known issue: a deactivation and an outage stop an acknowledged order | `TestADeactivationStopsNoOrderAfterALongOutage` |
| A withholder is doubted, and a late verdict ends the doubt | `TestOneThatWithholdsIsDoubtedThoughTheOthersSuffice` in the core, and `TestLateOperatorIsAwaitedOnlyWhileOthersAreDoubted` |
| A door, or an unknown account, keeps a verdict waiting; the loop waits for the orders | `TestANameThatIsBeingTriedOrWasNeverAskedForIsNotYet`, `TestAccountThatIsNotKnownYetHoldsUpNoOtherVerdict`, `TestSyncWithNothingOwedWaitsForNoMachineOrDisk` |
| A rejected order gives the verdicts, and fails a finalize that is open | The same, at the end of the batch after its stamp, and across a restart |
| A lying door's forgeries get no receipt | `TestLyingFrontDoor`: all five honest operators say no, and the log has no entry |
| Stored receipts and their holds | `TestLaterReleasesOrdersAreRead`, with a store that 7b43e8ed wrote |

## Cannot happen

| Story | Why |
|---|---|
| A liar strips the passes from the copy that is judged (three tests of recalls) | Only the order's door may pack it, and a no to one parcel is none to the next: `TestEndorserTakesOneDoorAndOneStamp` |
| A receipt rests on a yes that is taken back, or on one who has left | A seal has signed yeses, and they count only in its own batch |
| A request is forgotten after a flood | The log has only entries, and forgets none |
| An order nears its expiry while it waits for a sixth (two tests) | No name waits over two seconds for one |
| Renewal information while a revocation is on its way | It is in a slice when it is acknowledged: `TestDoorKeepsItsWordAcrossARestart` |
| Calls give way to a close; pings; peers that read no brief asks; downgrades; late answers in `serve` and the workers | Those mechanisms are gone |

## Weaker than before

| Story | What is left |
|---|---|
| A sixth is waited for through a restart, and one that is down while passers are doubted (two tests) | One that is down is waited for beyond the grace only in place of a doubted passer, and only for a site's time-out. To lose the order takes three faults, counting an operator that the site blocks |
| The simulator: once a laggard is known, orders wait under 1 s | Every order waits the grace for one that is up. The bound is 3.25 s, and now holds from the first order |
| A poll that cannot be held comes back at most five times a minute, whatever its client does | Six times, if it follows `Retry-After` |
| A burst that cannot wait is answered 20 s late | It is let in all the same, and held only if there is room |
| `TestStockClientsWaitInACrowd`: 600 poll without a pause | They follow `Retry-After`, and still take every place |
| `TestStockClientsOutlastALongWait`, and other drills that need no close | Their period is long. The waits and faults are unchanged |
| `TestWaitingOrders` missed its close on cores that compilers shared, with 105 of 350 orders in | The same orders come at the same rate, and all must be in one batch, but that closes 21 s after the last, and not 6 |
| `TestCertbotRevokes/names` failed once when the heir ordered at once | The heir waits for a close. A certificate shows control only if it was ordered in a later batch, which every renewal used to be |
