# A second reading of the stores' fixes

A model that wrote none of them read 2af54d85, 7c15a1b2 and a25a6612. It found [one fault](../bugs/acme/a-doors-own-promise-did-not-wait.md). Past 4,096 recent claims, a door's later ones wait for no rival; that was left.

| Changed test | Verdict |
|---|---|
| `TestLongOrderIsWrittenOnceAndReadWhole` | As strict. The twin is as long as the log, so twice the bound on both is the old bound on one |
| `TestDoorIsChargedForWhatItPutsOnTheDisk` | Eased: nothing bounded the twins. They are now held to the size of the logs. The credit still does not pay for them |
| `TestAKeySignsForOneLog` | Rightly replaced. No signature precedes a whole line. A line that is later cut to no digits frees the key, as a deleted one always did |
| `TestAnHonestSourcePasses` | As strict. The count is still exact, and the audit reads more |

Four fixes were then taken out, one at a time.

| Taken out | What noticed |
|---|---|
| Skipped batches are tried beside a watch | `TestAWatchThatFollowsKeepsLooking` |
| A copy of the accounts needs both feeds | `TestACopyThatStopsAtTheBudgetIsNotComplete` |
| Health waits for that copy | Nothing in its package. Now `TestAnOperatorIsForgetfulUntilItHasTheAccounts` |
| The start waits for room to salvage | Nothing: the test called the wait itself. `TestDamagedOrdersWaitForRoomOnTheDisk` now runs the start |
| `doctor` checks the key file | Nothing, likewise. `TestAKeyFileThatCannotRecordItsLogFails` now runs the caller |
