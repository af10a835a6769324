# The promises, checked after the switch

**The problem.** The switch replaced the core, and the lab's judge and `checker/` were rewritten along with it. A rule that changed with the code cannot show that the code keeps a promise.
So the promises were listed again from the brief and the new documents, and tested by a program that took no part in the switch.

## How

| Option | For | Against |
|---|---|---|
| New scenarios for the lab, and a new reader of its record | Little to write | Its owners ask one healthy operator, never poll an order elsewhere, and never send a listed key again. The record lacks just the answers in doubt |
| **Own clients, sites, links and checker** | Asks every operator about everything, all the time | About 2,800 lines, and one method and one type of key |

The program is kept outside this repository, so that it cannot change with the code. It imports nothing of Lantern's, and its formats come from `docs/`. Liars, wrong clocks, full disks and the list
of synced bytes come from `lantern-lab operator`. Its power cut takes back all that was not synced, where the lab's leaves half.

Each run has seven operators, two mirrors and up to three workers, for about 100 s. Owners come at 5 to 40 a second, half through ACME. Of their sites, 18% lie to some operators in one of five ways.
A quarter of native owners use three doors at once. A sixth of orders are finalized with two keys at once. One owner in seven revokes, and those who list their key race it and its negation against that, and send both again later.
Probes ask each operator and worker about acknowledged requests, and each operator about orders, five times a second and up to ten times as often just after a start. At the end the whole log is read from every source.

To test the checker, a real record is falsified in 15 ways. Each is caught by its rule. A run also fails if it had no entry, certificate, order, revocation, no or lie to check.

## The list

| Promise | Source | Result |
|---|---|---|
| Each entry is some owner's key and names, byte for byte, with five validators or more | Brief; P1 | Kept |
| The site showed each honest validator every right answer first, and CAA did not forbid | Brief; P1 | Kept |
| A site that fails at three honest operators gets no entry, whatever a liar says | P1 | Kept |
| A standalone certificate has five of its validators' signatures on a root of the log. With `instant = false` none comes before the close | P1 | Kept |
| One head for each slice and window. Each extends the last, and its root is that of the entries | Brief; P2 | Kept |
| Every period has a window, none comes early, each is served whole, and no view loses a signer unless its disk was lost | Brief; P3 | Kept |
| No honest process ends by itself, and one with a lost disk or folder catches up | Runbooks | Kept |
| An acknowledgement is a signed slice with the entry, and the log has that after any power cut | P4 | Kept |
| No operator then calls the request unknown, expired or rejected | P4 | **Finding 8** |
| `included` and `revoked` are final, and one that has lost its disk says `tryLater` until it knows | API | **Finding 5** |
| A certificate from an honest door verifies in its compact form, with every source's view | P4 | Kept, also where a validator left for good before the close and every other disk was then lost twice |
| An order has entries for one key | ACME | Kept |
| A `processing` order ends as `valid` or `invalid`, and stays so | ACME | **Finding 1** |
| Every operator gives an order the same end, for as long as it is kept | ACME | Findings 3 and 6 |
| An acknowledged revocation is in that batch's list, with all its request's entries, and a key's negation | Revocation | Kept |
| Nothing else is listed, and a stranger revokes nothing | Revocation | Kept |
| A listed key, or its negation, is not certified once that is acknowledged | Revocation | Kept |
| A revocation's status is kept for `lifetime` + 4 batches | Changelog | Finding 7 |
| A rejection has three noes, and each honest no is true by the site's own record | P4 | Finding 4, and see the wrong guesses |
| A good native request that is sent again gets its certificate | P4 | Finding 4 |
| Every mirror and operator serves the same bytes for each entry, batch and list | Brief; P5 | Kept |
| An upgrade loses no receipt, and nobody calls one unknown | Upgrading | None was lost. **Finding 2** |

The promises of `0c3b93c` were also compared with the new documents. Twelve had been dropped or weakened with no line in the changelog, which now has them. The two that matter most: an outage alone
can now make a `processing` order `invalid`, and a window no longer protects a standalone certificate against retired keys.

## The runs

| Scenario | What happens |
|---|---|
| `churn`, `churn-letter` | Periods of 5 and 6 s, with `instant` true and false, and a liar. Power cuts of three and of six, kills, pauses, cut links, old and empty disks, a power cut during a rebuild, and killed, paused and emptied workers and mirrors |
| `hour`, `hour-letter` | The same at a period of an hour. All six honest operators lose power within 80 ms of the close |
| `bare`, `bare-hour` | Half of the sites pass just five. One of the five goes for good in mid-batch, and each other disk is lost twice, in turn |
| `outage` | Orders are finalized just as three operators go for eleven periods |
| `stale-door` | A door forgets a finalize that reached one to four peers, and gets the same key or another |
| `pauses` | Three workers, three operators or all seven are frozen for longer than a site's time-out |
| `folders`, `full-disks` | Single folders are lost, old or full; two clocks are 40 s wrong |
| `power` | All six, with slow syncs, lose power at the moment of an acknowledgement |
| `upgrade`, `upgrade-pause` | From `7b43e8ed` with receipts outstanding, and lost disks. The first then turns `instant` on, and the second pauses for longer than a lifetime |

All ran on four cores of a busy virtual machine, which in the fourth and fifth rows got only a half to two thirds of its CPU time.

| Commit | Seed | Scenarios | Findings |
|---|---|---|---|
| faa0cf2c | 101 | `outage`, `churn`, `bare`, `stale-door`, `upgrade`, `hour` | 1, 4, 7 |
| ef26d05c | 202 | `pauses`, `bare-hour`, `hour-letter`, `folders`, `churn-letter`, `stale-door` | 1, 3, 5 |
| 652e1c30 | 303 | `stale-door` | 6 |
| aa5f84d2 | 404 | `outage`, `upgrade-pause`, `power`, `full-disks`, `pauses` | 5. Finding 1 was gone |
| c857155d | 505 | `hour-letter`, `churn`, `bare` | 3, 5, 8 |
| f7759d7f, with the four fixes | 1812 | `hour`, `churn-letter`, `power`, `bare-hour`, `upgrade`, `outage` | 3 |

The last row had 4,844 entries, 402 revocations and 164,000 answers after an acknowledgement. Five of its runs broke no rule. In `bare-hour` one more order was 404 at one operator after all six disks had been lost,
though its door had fetched it again and others later found it there. A search ends a second after it began if four peers deny the order. Why the door's answer did not count is not known.

## What was found

No run forged an entry, forked the log, lost what was acknowledged, or certified two keys for an order. Every finding is about what an operator says.

| | What happened | Now |
|---|---|---|
| 1 | An `invalid` order turned `processing` again at every operator once its batch was past the index's horizon. Predicted from the code, and then seen in every run with short periods that lost an order | Fixed |
| 2 | After an upgrade, an operator that lacked a request with a receipt called it unknown until it had fetched its peers' lists. Found by reading, and shown by a unit test: the runs' lists were too short | Fixed, unless slices begin in batch 0 |
| 3 | Once all six running operators had lost their disks in turn, issued orders were 404. A door with an old disk checked one again, and called it `invalid` for a 404. [The cause is older](../bugs/acme/order-gone-after-rebuilds.md) than the switch | A known issue |
| 4 | A request from an upgrade's pause, with no receipt, was held at two operators and not at three. Neither packing got five yeses. Two doors rejected it for want of verdicts that had been given, and another then got it included | A known issue |
| 5 | For a moment after a start, included requests were `pending` | [Fixed](../bugs/protocol/included-then-pending-after-a-start.md) |
| 6 | A door forgot an order's first key, and its client sent a second. The order was `valid` for that, and `invalid` at the peers that had seen the first | A limit in the threat model, since such a door is faulty |
| 7 | A rebuilt operator called a revocation `expired` after five batches, and not seven | The changelog promises `lifetime` + 1 |
| 8 | A rebuilt door answered an included request with `rejected` | [Fixed](../bugs/doors/rebuilt-door-rejects-an-included-request.md) |

`checker/` could not see findings 1, 3 and 6, since its probe never polls an order. Its `P1/listed-key` could not fire, since no owner in the lab used a key twice, and it saw no revocation in the open batch.

## Wrong guesses

- Three consortia on four cores starved each other: 43 slices in 80 s. Good requests were then unfinished at the end, with no acknowledgement. That says nothing of the product, and later runs had two cores each.
- Seventeen noes said that a good site had timed out, and looked false. The sites' own process was short of CPU, and its record could not show how long a visit had waited. It now asks the kernel. In the next run of `pauses`, all seven such noes were true.
- A door that was cut off before a finalize sent no parcel, since it first asks five operators about the account. Finding 6 showed only once the cut came between the two.

Four of the checker's rules were loosened after a run broke them. Findings 3 and 6 are now only noted, and a revocation's status follows the corrected promise. One with an earlier release's receipt is due by the batch
that the page on upgrading names. Besides, an owner who is between two polls when the run ends counts as served if its certificate was.

## What was not checked

- Size and speed: the real rate, 300 mirrors, 84 million entries, the ten minutes, and every limit on shared resources.
- Anything that takes days: the 7 days of a status, the 8 hours of a CAA check, and a window that rolls.
- Two liars, a lying mirror or worker, and signatures that no source served. A signed size's root is compared with the log, and its own proof is not read.
- `dns-01`, `tls-alpn-01`, DNSSEC, keys other than P-256, draft 9, key changes and deactivation, and revocation by control of names or by the operators.
- A revocation at a period of an hour with `instant = false`. Nothing can be revoked before the first close, and no run reaches the second. Short periods cover it.
- Amendments that change operators, and upgrades from the three earlier releases.
- Package `client`, the owner's commands, the verifier, stock clients, the status page and the operator's tools.

## All fourteen, at 4afd021a

One of the switch's authors ran the same scenarios and checker once more, at seed 707: all at once on 32 cores, beside the race detector's tests. Nine kept every rule. No rule about entries, heads or certificates broke. None of these has been traced or fixed.

| Scenario | Broken | Times |
|---|---|---|
| `upgrade-pause` | An order with an entry was `invalid` at one operator, and `valid` at another | 43 |
| `bare`, `bare-hour` | An acknowledged order was 404, beyond the known issue of every disk being lost | 7, 20 |
| `upgrade` | A good native request with no acknowledgement was rejected. It may be the known issue of a request that is sent in the pause | 1 |
| `churn` | A door said `rejected` 0.5 s after another had said `included` | 1 |
