# Are the tests as strict as at 3ac91a1a?

A model that wrote none of it read every change up to c1c5f990 to the simulator's rules, the judge, the checker, the lab's clients, the scenarios' bounds and `.ci`. Four were weaker than they had to be, and are mended.

| Change | As strict? |
|---|---|
| 0ed88a54: a later entry of an order may have any stamp | **No.** The design allows only a later one. An earlier one is a violation again |
| 0ed88a54: an honest door may mend an order under any stamp | **No.** It must again be an entry's, or else the earliest that counts once the first has run out. As before, an heir whose disk binds the order is excused: without that, `--revoke` seed 320 failed, in which a lying door gives two stamps |
| 9c5bb9dc: the lab's certbot follows redirects for 90 s | **No.** It then polled for 90 s more. certbot 2.1 sets its deadline before the finalize, and so does the lab now: `TestHowLongEachClientWaitsForAnOrder` |
| 61acb5c3: three scenarios' `lapsed` became `lapsed_in_outage` | **No.** The default 1% came on top. Each share is one point lower, so the totals are the old ones |
| 0ed88a54: the rule `entered` holds for a whole lifetime, and counts more passers | Stricter |
| 0ed88a54: validators may keep an entered order's request for its lifetime | It follows the design. One with no entry has the old bound |
| 0ed88a54: a door's own mending need not be bound on an endorser's disk | As for an heir's. A yes to another key or an earlier stamp is still a violation, and so are entries for two keys |
| 41f6f7bd: a decision in a failed commit does not count, if it rests on a vote in the same commit | Yes. No quorum has that vote, so the old rule took for decided what was not. The slice is compared as soon as a store is given it |
| a4c04b3c: such a decision counts once a start finds it | Yes. It only adds a slice to the ledger, which every later one must match |
| 9c5bb9dc: each of lego's redirects has its own 30 s, within two minutes | It is more patient, as the real one [was seen to be](../bugs/acme/a-slow-door-ends-stock-clients.md) |
| `P1/replayed` allows one batch less, and `P4/no-spare` has lost its excuse | Stricter |
| `goodput` gates, `bare-quorum` has five cores, four scenarios have the default `lapsed`, and CI as root skips less | Stricter |

## Later changes

| Change | As strict? |
|---|---|
| d4e7428c: noes for a request that the log has are a violation only if the door's index lacks it after a barrier | Yes. The door sends every such rejection through that barrier (`TestADoorThatIsBehindCallsNothingRejected`), so no owner heard what the old rule judged. The barrier is now audited too: the planted bug `barrier-takes-one-operators-word` fails the first seed |
| d4e7428c: a newcomer that the run starts late has a deadline from its start | Yes. No program can catch up while it is not running, and the others keep their deadline while they are a quorum. The product does have a limit here: overdue batches can seat a newcomer with no notice. The manual says so |
| e0c84c81: renewals at once must share one URL, where only one could succeed | Yes. It is still one order |
| e0c84c81: `TestRenewalInformation` wants its 409 for other names | The same names have their own test. **One case was lost:** the same names after the first order has failed. It is back as `TestARenewalThatHasFailedIsNotOfferedAgain` |
| f0a05574: the planted bug `vote-for-an-order-that-may-have-failed` has another test | Yes. It removes the same guard, and the old test stays |
| 9b97ed3a: a leader may vote for a proposal that it synced and never sent | Yes. Only the round's leader is excused, only with the body on its disk, and the vote is then audited like any other |
| 03883e18, cd8af91b: the upgrade's tests of lingering and of stamps | Yes. Two known bugs became plain tests, and a held request is owed more batches. The planted bug `index-misses-a-held-requests-entry` follows its guard |
| 6d5b479e: a notice and the policy are served in an outage with a mark, and not refused | Yes. The tests want the mark wherever they wanted 503. The claim that there is no later notice still gets 503, and the policy joins the routes that must pass the gate |
| b3c99959: Traefik's drill pauses the door until Traefik has its routers | Yes. The race is inside Traefik, and no assertion changed |

## What stays eased

| Gate | Why | The test that always shows the cause |
|---|---|---|
| `ci/idle-burst` fails under 300, and not 700 | It has issued [451 to 1,273](../bugs/testing/a-tenth-of-a-core-varied.md), by the host's speed | `TestKnownBugAStarvedDoorGivesTooFewTurnsInABurst` |
| `ci/cpu-collapse` and `ci/room-liars` allow 10% and 5% `lapsed` | Each has had [hundreds of lapses](../bugs/testing/lapses-had-no-bound.md) in 9,000 requests, on a busy machine | `TestKnownBugARequestLapsesWhileItsFifthValidatorIsStarved` |
