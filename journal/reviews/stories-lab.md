# What became of the lab's rules and tests

No scenario's workload, seed, faults or deadlines were changed for these. [judging-slices.md](../decisions/judging-slices.md) has the new rules.

| Before | Now | Why |
|---|---|---|
| A receipt's request has an outcome by the next batch | It is in that batch, at that index (`P4/forgotten`, `P4/misplaced`). An order's entry is at most a batch after its finalize | The acknowledgement is the slice |
| A bad request may be rejected after its receipt | None may: `TestNothingMayBePendingOrRejectedAfterItsAcknowledgement` | Likewise |
| A request that a door was checking counted as acknowledged | One that is still being checked at the end is `P4/unsettled`. So is a good one that expires after its turn, unless an operator lies or is ever out, or the scenario allows refusals. Its owner then makes a new one, and `wait_s` has the delay. A bad one may expire | This is weaker: nothing is stored or promised before the slice |
| `bounds.lapses` excused a good request that was rejected for no honest no | Nothing excuses that | A door that gives up for its own reasons says "try later" |
| A flood's pending requests were followed to their outcomes | Only rejections that it is given are judged. An entry for one is still `P1/unvalidated` | Only its door knows of such a request, and a flood does not ask again |
| Each rejection was compared with a second operator's | Each honest door's reasons are compared with the sites' log, and after the close the log must not have the request | A rejection is no longer agreed |
| Another entry needed a later batch and a new validator | It may not follow one that is surely complete: `TestWhenARequestMayBeEnteredAgain` | A short entry is packed again within ticks |
| A lying door's certificate could lack signatures, and no more | Its owner moves to another door if it fails in any way | A lying door can hand out one that does not verify |
| Simulated clients waited for `processing` without limit | They exit at their default timeouts, unless the consortium is not instant | Stricter |
| An operator with an empty disk and three peers gave no status | It may say that a request is included. Of any other it must say "try later" | The request is now in the log before the disk is lost |
| A forked lane and two reports left evidence | Two liars' split proposals must, and one peer is shown both sides | There are no lanes or reports. Split endorsements and seals leave no evidence |
| `TestPartsRunByThemselves` and the evidence drill had a lifetime of three short periods | A minute or more | So that a request outlasts a stall |
| `TestEachBreachIsCaught` had a mirror that cut a batch short | Operator 7 does | It has no sockets, and the observer reads both alike |
| The demo checked each certificate at the mirrors as it came | It verifies each with no view, and its compact form at the mirrors after two validators have died | The owner no longer waits for the close |
