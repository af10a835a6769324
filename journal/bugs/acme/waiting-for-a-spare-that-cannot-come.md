# Orders waited for a spare passer that could not come, and not for one that could

`ci/last-call.toml` has two liars, so every order needs all five honest operators, and it restarts those in turn. On the first core of slices it lost 197 of 2,400 good orders, where 24 may expire.

| Cause | Cure | Lost after it, one run |
|---|---|---|
| A restart made an honest operator doubted. With under five sound passes, each challenge then waited its whole deadline for a liar that never answers | One that has let a whole deadline pass is not awaited until it answers again. No wait for a spare goes past the order's last call | 85 |
| An operator that was down for a second was not awaited at all. A liar's pass became the fifth, the client took its response down, and the order never had five yeses | One that is down is awaited for a site's time-out, as it was at 7b43e8ed | 12 |

The earlier core had all three rules, and the port had dropped them as parts of the hold.

Our first last call gave each name a third of the order's remaining life, divided among its names. The orders' simulator then lost an order at seeds 14 and 31: an honest operator that took 4 s was left out.
Each name now has at least 10 s, as before.

Tests: `TestAnOperatorThatNeverAnswersIsNotAwaited` and `TestTheWaitForASpareLeavesAnOrderTimeToEnd`, both seen to fail, and `TestAnOperatorThatRestartsIsAwaitedInPlaceOfTheDoubted`, which was written after its cure.
