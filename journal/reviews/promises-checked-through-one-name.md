# The promises, checked through the one name

This review is model-written, by a reader who wrote none of the product. It follows [the last check](the-last-check.md).
All of it ran on six cores of a busy 32-core machine, with two or three runs at a time. The scenarios have 15 good requests a second, so nothing here is at full size.

```sh
checker/last-check.sh bin SEED    # bin has lantern and lantern-lab
```

That runs eight parts of four to seven minutes, with three cores for each. [PROMISES.md](../../checker/PROMISES.md) has the rules.
The parts ran singly or in threes, and never all in one command. Each new rule fires on a doctored record, in `TestEachRuleFires` and `TestALostOwnerNeedsACause`.

## What it found

The first five were in d5f4be68. No run showed a forged certificate, a second head, a broken acknowledgement or a former key that was obeyed.

| | Fault | Cost | Now |
|---|---|---|---|
| 1 | An operator that an amendment had removed came back into the name for one period, and refused all who reached it | 27 to 29 of 3,150 owners | Fixed. `handover` and `liars` pass |
| 2 | A door whose clock had jumped by an hour refused good nonces as too old, and gave out nonces that sound doors refused | 8 of 3,150 owners | Fixed in 9d3d94c1. `alone` passes on the seed that failed |
| 3 | A finalize that came just after the third halt was sent round with a reason that was not the halt | None | Changed in 20e8228e. No rule checks that reason |
| 4 | In an overload, held calls were told `this operator is stopping` by operators that were not | None | Fixed |
| 5 | A door that is stopping takes an order at its own URL after its 10 s of notice, and exits without it. A door that had just woken from a pause had sent the client there | One order in six stories | Fixed for calls that another door has sent: `TestAStoppingDoorSendsOnACallThatAnotherHasSent`. The story still only counts such orders |
| 6 | In the overload, revocations at the name got no answer within lego's 30 s. Earlier builds gave such calls 503 after 25 to 26 s | Seven calls, in one story | Their times fit SYNs that [a door with room dropped again](../decisions/refusing-in-words.md#what-failed-and-wrong-guesses). That is fixed, and the story then passed on the same seed, once. A longer flood can still shed a revocation at the name |

## The promises

| Promise | How it was checked | Result |
|---|---|---|
| Five operators validated and signed each certificate | `P1` rules in every scenario, against the sites' own log. In `liars`, two add entries, swap keys and names, and claim checks | Kept |
| One head for a number, across crashes | `P2` rules, with equivocation, old and empty disks, and a power cut of all seven at a close | Kept |
| No gaps, whole, within 10 minutes | `P3` rules, and the probe at every operator, worker and mirror | Kept. The slowest batch took 8.1 s, in an outage |
| What is acknowledged is included, and a rejection has a true reason | `P4` rules, and the lab's `P4/false-reason` | Kept |
| Mirrors serve the exact entry | `P5` rules, with one mirror | Kept |
| Amendments follow the rules, and lose nothing that was acknowledged | `P2/bad-amendment` and the rules above, on `handover`, `liars` and `workers` | Kept |
| A confirmed revocation is listed, and no other | `P4/not-revoked` and `P1/wrongly-revoked`, natively and through ACME | Kept |
| With one URL, an owner is lost only with its door | `first_try`, and `P4/lost-without-cause` | Broken by faults 1 and 2. Otherwise kept, also with two operators dead |
| A nonce is good at any door | `call/bad-nonce`, and `first_try` with wrong clocks | Broken by fault 2 |
| A repeated call is harmless | `call/repeat-differs`, on up to 15,800 repeats in a story | Kept |
| No door obeys a former key, and only one of two rival changes stands | `account/former-key`, on about 8,000 calls in each story; `account/two-successors` | Kept |
| Accounts and contacts outlive two disks | `account/forgotten`, `account/old-contacts` | Kept |
| A restored door takes nothing back, and any door serves a valid order | `order/taken-back`, `order/forgotten` | Kept |
| A door that stops steps aside, and finishes its orders | `stop/not-aside`, `call/failed`, and restarts in the scenarios | Kept, but see fault 5 |
| An overload refuses with a true reason and `Retry-After` | `call/false-reason`, `call/no-retry-after`, `call/failed`, and the scenario `overload` | The reason was false in fault 4, and there was none in fault 6. Owners who obeyed got their certificates, but some were refused again: 311 of 1,797 at d5f4be68, then 5 of 1,370, and none of 761 in the last story |
| Three halts stop new certificates, and nothing else | `halt/issued`, `halt/order-taken`, `call/failed` | Kept, but see fault 3 |
| The audit trail has each deed, and only grows | `trail/missing`, `trail/rewritten`: starts, halts and resumes only | Kept |
| Outside witnesses | In no record. `TestARealWitnessCosignsTheLog` ran once, at 797bc8a5 | It passed |
| The real rate, 300 mirrors and 84 million entries | Not checked here | |

The story cuts no links and has no liars, and the scenarios change no account's key. So no record has a key change during a partition or with a lying operator.

## The runs

Each scenario but `overload` has 3,150 good owners. *Lost* counts those with no certificate: first with a cause that the manual gives, and then with none.

| Part | Programs | Seed | Lost | Result |
|---|---|---|---|---|
| `alone` | d5f4be68 | 56011 | 15, 8 | Fault 2 |
| | 19815600 | 56015 | 17, 7 | Fault 2 |
| | 20e8228e | 56011 | 10, 0 | Passed |
| `overlapping` | d5f4be68 | 56011 | 43, 0 | The checker passed. See below for the lab |
| | 19815600 | 56015 | 62, 0 | Passed |
| `two-out` | d5f4be68 | 56012 | 8, 0 | Passed. See below for its first form |
| `workers` | d5f4be68 | 56011 | 5, 0 | Passed, before it killed or paused a worker |
| | With the fix of fault 1 | 56014 | 6, 0 | Passed |
| `liars` | d5f4be68 | 56012 | 53, 29 | Fault 1 |
| | With the fix of fault 1 | 56014 | 52, 0 | Passed |
| `handover` | d5f4be68 | 56013 | 13, 27 | Fault 1 |
| | With the fix of fault 1 | 56014 | 11, 0 | Passed |
| `overload` | d5f4be68 | 56012 | 307 of 4,300, all before they had an order | Passed its own bounds. 70 got no answer for the directory, a known issue |
| The story | d5f4be68 | 56011, 56012, 56013 twice | | Faults 3, 4 and 5 |
| | 19815600 | 56015 | | Fault 4 |
| | With the fix of fault 4 | 56015 | | Fault 6 |

## Where the check itself was wrong

These were changed after a run had failed, so they need a second reader.

| At first | Why that was wrong | Now |
|---|---|---|
| `liars` expected a rejection of sites that lie to any three operators | 28 were issued, with five validators as the rules count them. A liar or a newcomer can make up the five | Sites lie to operators 1, 2 and 3, as in the other scenarios |
| `liars` and `overlapping` had the bound `first_try` | It excuses neither a lying door's own clients nor calls that are open when all lose their power. The manual promises them nothing | `P4/lost-without-cause` judges each lost owner |
| Disks were swapped in no time | `first_try` did not excuse one owner who began between the fault's line and the kill | A swap takes 2 s |
| `two-out` killed its two before the load | The lab started late, so the kill cut six first calls, and `first_try` allowed none | They die 12 s into the load |
| The story's period was 30 s | 93 orders expired in its overload of a minute, which is a known issue of short periods | 90 s |
| The story allowed only a 503 before an order in the overload | The manual also allows a time-out there, a 503 for a revocation, and `alreadyRevoked` for its repeat | Each is allowed only if the same call takes effect in the end |
| The story's first two overloads refused nobody | They tested nothing | It is harsher, and a story with no refusal fails |

## `P4/unsettled` on a starved host

The benchmarks in [half-the-cost](../decisions/half-the-cost.md) and [cheaper-checks](../decisions/cheaper-checks.md) broke this rule, untraced. This runs all of such a benchmark on one busy core:

```sh
taskset -c 0 lantern-lab run scenarios/reissue.toml --allow-slow --length 40s --scale 0.03 --workers 1 \
  --set consortium.cores=1 --set 'event=[]' --set 'load.drain="15s"'
```

| `drain` | `P4/unsettled` | Issued, of 1,860 |
|---|---|---|
| 15 s, as in the benchmarks | 123 | 491 |
| 5 minutes, as in the file | 0 | 1,844. The other 16 timed out at finalize, and had no acknowledgement |

Finalize had said `valid` for all 123. The run's own end cut off their downloads, 1 to 5 s later. So neither the product nor the rule is wrong: the drain is too short for a starved run.
The earlier runs' output is gone, so it is likely and not shown that they had this cause.

## The whole check, at caf4a466

All eight parts ran in one command, with seed 270110, twice. **No run broke a rule of safety. The second passed seven parts, and the story failed on a known issue.**

| Run | The machine | Result |
|---|---|---|
| First | Shared with the simulator and the planted bugs by mistake, at a load average of over 200 | The story passed. All seven scenarios failed: up to 569 of 3,150 owners were lost, since orders expired while slices took many seconds, and one batch was 28 s late. No reason was false |
| Second | 30 idle cores | The seven scenarios passed. In the story's overload, 4 of 77,595 calls failed: revocations at the name, whose connections were reset |

The resets fit [the open fault of SYN cookies](../bugs/doors/closing-the-names-port-reset-clients.md), which has a test that is expected to fail. They were not traced packet by packet. The rule was not eased, and the story was not run again.

| In the second run | `alone` | `overlapping` | `two-out` | `workers` | `liars` | `handover` |
|---|---|---|---|---|---|---|
| Good owners lost, of 3,150 | 21 | 57 | 13 | 10 | 57 | 13 |

Each of those met a door that died, hung, was cut off or lied. `overload` refused 967 of 4,300.
The changes to the check, above, were then read by a model that had not made them. Each follows what the manual promised before the run, which for an overload is little.

## Again, at 5835abbf

The pacing of visits had [changed](../decisions/the-rate-with-two-out.md#a-trap-in-a-hosts-window-which-was-not-the-cure), so the whole check ran once more, with the same seed, on 24 cores beside a few tests. **All eight parts passed.**
Nothing was done about the resets, so that fault is still open: it shows in some runs and not in others. The only later change to the code makes the native client wait for its own cancelled calls.
