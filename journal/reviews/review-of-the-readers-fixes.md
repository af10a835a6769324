# An independent review of the owner's and the readers' fixes, and of the tests

A model that wrote none of the code read each change since `7b43e8ed`, and ran the programs on loopback against `lantern-lab up` and `lantern-lab history`. All runs were in format 2.

## Did a test get weaker?

| Compared with `7b43e8ed` | Result |
|---|---|
| `scenarios/` | One number had changed: `refused` in `ci/overload.toml`, from 0.85 to 1. It is restored, and no byte differs. One run on three cores of a machine with a load of 45 missed it, with 972 issued and 3 false reasons. So did `7b43e8ed`, with 1,404 and 1 |
| The judge | Eight bounds became `run/slow`, with their numbers: `issued`, `goodput`, `batch_entries`, `ack_p99`, `ack_from_due`, `returning_p99`, `new_p99`, `order_p99`. A rate of zero, a time of "never" and a bound with nothing to measure still gate. So do `publish`, `signature`, `fault_ack_p99` and every share of failures |
| Scenarios with a fault | Five have such a bound: `cpu-collapse`, `idle-burst`, `overload`, `room-liars` and `hard-day-native`. Each is a rate or a latency, but two mean more. In `room-liars`, `issued = 1000` is what shows that the liars take no room. In `hard-day-native`, `ack_from_due` bounds the wait with an operator dead. A miss of either is now only reported |
| `.ci/run` | Every step and seed range remains, and no failure of a scenario is forgiven. Drills are now chosen by name, from the files with the tag; their packages' other tests run in `test` and `race` |
| Planted bugs | 744 of 746 names remain. Of those, 21 have new text or a new test, and remove the same guard. Two went with their code: `one-network-shows-a-firewall` and `four-sites-mimic-a-router` |
| Tests of the canary | Five tests and one case went with the mechanism that accused an operator by its former sites. `TestWhatReferencesShow` and `TestAnOperatorsOwnFirewallRefusesNoGoodSite` cover its successor. A router that limits its errors is now tested on the probe alone, and no longer through to a verdict |
| Known bugs | Each cured one has a test that asserts the cure, and each that became a limit has one that asserts the limit |
| Other changed lines | They follow a new name, message or size limit. One expected share on the status page fell from 50% to 0%, since a batch that was held up no longer counts |

## Found

| Fault | Seen | Now | Test |
|---|---|---|---|
| `watch --follow --site` read the site once. It called each new key unknown, and would have gone on knowing a retired one | After `renew` of a site with `--new-key` | It reads the sites again for each window | `TestAWatchThatFollowsKnowsASitesNewKey` |
| `watch --site` called the key of an unfinished request unknown | By reading. It lasts from the close until the next `renew` | That key is known | `TestASiteVouchesForItsUnfinishedRequest` |
| Under a limit of 1,024 open files, `renew` left less room but used as much: 256 connections, and 16 sites at once | Limit 256 with `--standalone`: 1 of 500 failed. Limit 64: 330 of 400 | Both shares shrink with the limit. None of 1,000 failed at 256, and none of 200 at 64 | `TestARenewalsSharesFitItsOpenFiles` |
| A URL was still a path in an operator's or a worker's settings, and in a flag after a space | `data = "s3://bucket/x"` made `init` create a folder `s3:` | Refused | `TestErrorsNameTheCause`, `TestMistakesAreNamed`, `TestWhatIsAURL` |
| With a fast clock, `revoke --compromised DIR` said that the site had no live certificate | With the clock an hour ahead | The error names the clock | `TestRevokingASiteWithAFastClockNamesTheClock` |
| With a slow clock, a stale operator that is asked first keeps an expired certificate "not due" for that run | In a simulation with two of seven | A run [hears three more](../bugs/owners/slow-clock-never-renews.md) | `TestAStaleOperatorDoesNotHideASlowClock` |
| A mirror whose source is a mirror answers 410 for entries that the source answers 503 for. Its audit is `ok`, and its export succeeds | With a proxy that fails three expired batches | A tip [says what is awaited](../bugs/log/missing-entries-look-pruned.md) | `TestAMirrorOfAMirrorAwaitsWhatThatOneAwaits` |

**Tried, and undone.** `watch --site` also knew the keys of dropped requests. But `revoke --compromised` lists such a key only if its request was issued, so a thief's later certificate for it would have passed as known.
A dropped request that was issued therefore still gives a false alarm.

**Failed.** A simulated renewal under a limit of 24 files passed before the fix, since it has no sockets. So the test checks the shares' sum, and the runs above are the evidence.

**Left.** `lantern-lab` takes a URL for a folder. The status page's advice names only each verdict's first failing name; its table has all. While a request's first name fails, no other is checked, and the error says so.

## Found sound

| Part | Tried |
|---|---|
| A wrong clock | `renew` 5 s, an hour and 400 days slow; `request` and `revoke` with a slow clock; 5 s and an hour fast, and then put right. By reading, only a window with a quorum moves the time, and only forward |
| Open files | 400 sites at limits of 256 and 128 with a web root, and 500 at 1,024 with `--standalone` |
| Failing names | Two of four, and 91 of 92, in one rejection |
| `watch` | `--site` around `revoke --compromised` and the next renewal; a missing, an empty and a wrong directory. `--key` took 10 of 11 re-saved forms of a key file, and named the cause for the empty one |
| TOML | 31 re-saved forms of a policy and 18 mistakes. No error named a Go type or a false character |
| A cache | nginx that drops the query, that leaves it out of its key, and that compresses: `audit`, `watch`, `heads` and a second mirror |
| Missing entries | 503, a `stale` audit and a failed export while a named source claims them; 503 still after a restart without the source; filled once it serves them |
| Export | Two damaged batches and a deleted one: the export stayed whole. With its own copy damaged too, it failed and said why |
| The status page | Who is marked after three operators were killed; a look-up of a name at a paused mirror after a revocation; a request's ID in an outage, and its links; advice for a timeout, a 401 and a dead redirect; the age of a stop; an unknown ID. The pages were read as text, without a browser |
