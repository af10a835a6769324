# Some planted bugs were caught only by chance

**Found by** CI, where `archive-believes-two` went uncaught, and then by running each planted bug's test up to 25 times on a starved machine.

**How it showed.** `TestEveryBugIsCaught` failed with no change to the code. `archive-believes-two` was missed in 2 of 6 runs, and `finalize-calls-break-a-link` in 1 of 14.

**Cause.** The first test had two liars and two honest peers answer at once. With the bug, the archive believed whichever pair came first,
and took nothing if that pair was not the one whose page it was reading. The second needed a link's whole queue to fill within one real second.

**Fix.** The first test also has the liars answer alone. The second also counts the bytes that the worker was sent. Both keep their earlier checks.

**What failed.** Adding the liars' stage to the same archive made the test fail without the bug: an honest answer was still on its way when the peers changed.

**Tests.** `TestThinPagesTakeTheWordOfThreePeers`, `TestFloodOfFinalizeCallsBreaksNoLink`. **Cost:** two seconds of tests.

## Two more

CI then missed `acme-stale-account-gives-a-final-no`. So each planted bug's test was built once and run as a new process up to 300 times, with `GOMAXPROCS` at 2, 8 and 32, and every pass was counted.

| Planted bug | Missed | Cause | Fix |
|---|---|---|---|
| `acme-stale-account-gives-a-final-no` | 51 of 142 | With the bug, the operator calls witnesses before its no, and could learn of the key changes meanwhile. Without that hearing the test failed 30 times of 30 | `TestUnknownSignerIsJudgedOnlyAfterAQuorumIsAsked` tests the guard by itself. The old test stays |
| `link-carries-any-path` | 1 of 17 | The test's deadline travels to the core, which could end the link just before the test saw that time was up | The test cancels at the same time, and sends no deadline |

**Not taken.** Giving each planted bug several tries. CI would pass, and a test that guards its code half of the time would go unseen.

## Finding the next one

`RUNS=N plant.sh NAME` builds a bug once, and fails unless its test catches it in each of N new processes. A bug that the simulation catches needs one run, since a seed replays.
Other code makes other runs of the same seeds, so those need a margin: the latest of 50 that we looked at was caught by seed 211 of 5,000.
Of the bugs that came with format 3 and the fixes beside it, 176 were run ten times each on four crowded cores, and none was missed. Ten runs do not show a rare miss.
