# The count of first tries excused too much

**Found by** a second reading of the lab's accounting, against the target and the measured clients. **Fixed.**

| What flattered | Now |
|---|---|
| A crash excused any run that had been under way at its door, even one that outlived it and failed minutes later at a full disk | Only the last event to strike a run's doors can excuse it |
| A false certificate could count as lost with its door | It is always a miss |
| Any event at a door, even a slow CPU or an orderly restart, turned off `P4/unsettled` for a finalized order whose client exited | Only an event that would have had the owner moved without `one_name` does. At full size this shows one to three orders in a run |
| An owner whose two rival finalizes both failed sent a third, in the same run | Its first run ends there |
| The lab's dehydrated followed redirects, and the real one fails at a 307 | It fails |
| The form in CI allowed 15 known misses of 700, and 14 runs had at most one | It allows 5. They still can be of any cause |

**Tests.** `TestOnlyASuddenFaultOfItsOwnDoorExcusesAnOwner`, `TestOnlyADoorThatIsOutExplainsTheExitOfAFinalizedOrder` and `TestOfTheStockClientsOnlyDehydratedFailsAtARedirect` failed before. The third finalize has no test.

**Left as it is.** A refusal such as 400 or 404 at a door that has just crashed is excused like no answer, and the report lists it. Owners have no distance from the doors, and doors take them for a trusted proxy's.
