# The promises, checked after the work on scale

**The problem.** The work since 57a8f0d8 changed how several promises are kept. A busy door trusts its own accounts under a lease, an issued order shrinks and is read from the log, and other doors mend a dead one's entries.
It also added refusals and bindings. [The first checker](promises-checked-after-the-switch.md) tests few of these, and cannot be extended: it was kept outside the repository, and only its binary is left.

So that one was run again for its own list, and someone who wrote none of the product added [a second](../experiments/promises/README.md), which is kept here. Its rules come from `docs/`.
The product's code was read to aim the faults, to find the ACME paths and to drive `lantern-lab operator`.

## What the second one checks

Each run has 14 owners a second through both doors, two workers, two mirrors and one or two liars. It records about 30,000 events and 800 entries.

| Promise | Source | Rules |
|---|---|---|
| An entry is what some owner asked for. It has five validators, and the site showed each honest one its response, also with two liars | Brief; P1 | `entry/asked-for`, `five-validated` |
| The log has each inclusion and certificate, at its index | Brief; P4 | `entry/as-acknowledged` |
| An order has entries for one key, and a finalize says `valid` only for that one | ACME | `entry/one-key`, `order/valid-for-its-key` |
| Once a key change or deactivation is confirmed, the former key gets no entry through either door | ACME | `key/former-gets-no-entry` |
| No door or worker then serves it, even one that is busy, paused or cut off. The documented exception is a new order after 5 s with no quorum | ACME | `key/former-is-refused` |
| An account's present key works everywhere, at once | ACME | `key/present-is-taken` |
| An issued order is never `invalid`, unknown or unfinalized, and all its fields are the same everywhere. That holds after power cuts, and with `acme/`, `requests/` or `recent/` lost, old or damaged | ACME; runbooks | `order/one-end`, `kept`, `alike` |
| An order with an entry and five honest passers that are up is `valid` everywhere, though its door is dead | Slices | `order/issued-everywhere` |
| An operator takes no order that it refuses, and is never its validator, also after the account's key has changed. Others are not bound | Checking sites | `refusal/*` |
| A right binding lifts the limit, at its own operator only. A wrong one lifts nothing, and makes no account | Providers | `binding/*` |
| Each checkpoint, tile and bundle of an operator or mirror is part of one log, in the open batch too. No checkpoint comes without its entries | Brief; P2, P3, P5 | `log/*` |
| No honest process ends by itself, and each catches up | Runbooks | `process/recovers` |

A real record was falsified in 22 ways, and each was caught by its own rule. Then the product was built with no wait for leases, and with no heirs.
`leases` saw a former key served 27 times, and `heirs` got 14 last answers of `processing` where `valid` was due.

## The runs

| Commit | Checker | Seed | Scenarios | Cores | Broken |
|---|---|---|---|---|---|
| f70f0f99 | First | 2034 | All 14, up to five at a time | 10, on a busy machine | Finding 1, and false alarms A and B |
| f70f0f99 | Second | 1 | `leases`, `disks` | 2 each | C and D |
| f70f0f99 | Second | 2038 | All but `leases` | 10 | E |
| 149b6e20 | Second | 1 | `heirs` | 2 | E |
| b13ea306, with the fix | First, second | 2034, 2054 | `power`, `disks-hour` | 2 each | Nothing |
| 55dd6577 | Both | 2131 | All 20, 16 at a time | 2 each, of 32 | [Six of the 20](#the-last-run) |
| 55dd6577 | First | 2131 | `outage`, `pauses`, `upgrade-pause` | 10 | A, once |

## What was found

| | What happened | Now |
|---|---|---|
| 1 | After a power cut, a door called a request `pending` that it had called `included` | [Fixed](../bugs/protocol/last-slice-pending-after-a-power-cut.md). It showed once in ten cuts, so the evidence is the unit test, and not the clean run |
| 2 | A door looks for more passers only until an order is sealed. If a needed validator says yes and never signs, the order stays `processing`, though its responses are up and another operator could check them | Not changed. The documents promised more, and now say this |
| 3 | Heirs enter such an order again with the very same validators, which cannot help it. One had four equal entries | Not changed. It costs room in the log, within the bound of three from each door |
| 4 | An operator is `impaired` for an hour after damage to its orders, though it serves them all again at once | The runbook says so |

The first checker still noted eight times, in `bare`, that "an order is forgotten". None was. All eight were a 404 for a certificate's `/standalone`, in a run where a validator leaves for good before the close. The documents allow for a certificate with no such form.

## False alarms

| | Rule | Cause |
|---|---|---|
| A | `P1/wrongly-revoked`, 13 times in the two upgrades | Operators now revoke an entry whose key's negation format 2 had listed. A mirror's lists were decoded, and those 13 are exactly such entries |
| B | `P4/not-in-log`, 1,987 times in `pauses` | The checker began its last reading a quarter of a second after batch 3 closed, and read only batches 0 to 2. A mirror's copy had the right key at the index of every answer about batch 3 |
| C | `order/kept` | An operator refused a repeated finalize for a name that it refuses. It says `badCSR` there. The rule now allows that |
| D | `process/recovers` | Finding 4. The rule now allows that one fault |
| E | `order/issued-everywhere` | Each order had only four honest passers left, after a refusal, a liar that never signs, and deaths. The rule now lets such an order wait. Findings 2 and 3 came from these |

## The last run

**It was not clean.** Nine of the first checker's 14 scenarios kept every rule, and five of the second's six. None showed a forged entry, two heads, or two keys for an order.
The consortia were much slower than before: an empty close took 1.2 s. Sixteen of them shared one disk, and each was held to two cores. Which of those did it was not measured. Nothing here has been fixed.

| Scenario | Broken | What is known |
|---|---|---|
| `two-liars` | An order was 404 at one operator, 1.4 s after it was `valid` at another | That operator heard its peers 2.5 s late, and answered in 0.16 s. A denial does not say which search it answers, so those for an earlier poll can end the next search. A cure must number the searches, and let no call rely on one that began before it |
| `upgrade` | An issued order was `invalid` once, with "0 of 7 operators passed it". A granted revocation was `rejected` once, and then `expired` | Each was over 40 s old, at a period of 8 s, and its operator had lost its disk 4 and 9 s before. Not traced |
| `upgrade` | `P1/wrongly-revoked`, 7 times | False alarm A |
| `upgrade-pause` | Requests with receipts were rejected, and four acknowledged revocations were in no list | No entry came between the upgrade and the second close that was nearly on time, and a held request counts only until two are. That is the likely cause, and is not confirmed |
| `hour` | Four acknowledged native requests had no certificate at the end | The one that was read had seven passes, and one entry with five validators, of which the liar never signed. It was not entered again in 26 s. Not traced |
| `outage`, `pauses` | Over 300 good native requests each were unfinished at the end | After the last fault, the overdue closes took until the run was almost over |
| `outage`, `upgrade-pause` | Every rule about the log | The checker built no copy of the log, and said so. These two runs say nothing about those rules |

`bare` also noted 899 answers of 404. All but those for `/standalone` were for orders that were over two minutes old, at a period of 5 s.

To tell slowness from a regression, `outage`, `pauses` and `upgrade-pause` were run once more, by themselves on ten cores, with the same programs and seed. An empty close took about 20 ms, and only false alarm A showed.
That does not clear the findings above: a slow machine may cost time, and must not change an answer. The other three were not run again.

## What was not checked

- By the second checker: any signature or inclusion proof, windows, revocation, upgrades and `instant = false`. The first covers those, with at most one liar.
- Size and speed: the real rate, batches of millions, 300 mirrors, and all that takes days. At these sizes the indexes hardly leave their first tables.
- That an order has in fact shrunk when it is asked for. The probes ask for up to a minute, and the documents say that it takes seconds.
- A power cut's effect on `acme/accounts.db`, whose syncs the lab cannot see. No liar lies about accounts or leases, and no mirror or worker lies.
- Methods other than `http-01`, keys other than P-256, draft 9, amendments, a refusal that is lifted, and `/acme/consortium`.
- Package `client`, the owner's commands, the proxy, the verifier, stock clients and the status page.
