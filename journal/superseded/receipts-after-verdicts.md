# A native receipt waits for the verdicts

A receipt was five holds, given as soon as they came. A hold promises a check that nobody has made yet. Two runs can be the same up to the receipt, and in one of them
three operators then crawl. The request cannot be included without five yeses, the batch cannot wait long, and there is no third batch. So only a rejection is left.

## Options

| Option | Two liars that claim room and say no | Three operators that slow down | Why not |
|---|---|---|---|
| As it was | 263 of 298 receipts ended in rejections, on real processes | 517 of 1,151, in the simulator | |
| Count a request as lagging until five yeses, three noes, or a verdict from all who are up | Cured | Not cured | A site that lies to two halts the consortium while one operator is faulty. Not run |
| A receipt at once on seven holds, and otherwise after the verdicts | Cured | Not cured: all seven hold, and then slow down | It has two paths, and with one operator down every receipt waits anyway. Not run |
| Charge undecided work to its source, or to its door | Not if each source has one request | Not cured | A door's charge lets one site halt that door. Not run |
| **A receipt only after five yeses or three final noes** | **0 of 35** on real processes, and 0 of 615 in the simulator | **0 of 634** | Taken |
| A receipt only after the outcome | Cured, even of forks | Cured | It would come with the certificate, an hour later, and promise nothing |

## How it works

Only the front door changes. Holds, votes, the tally and the messages between operators are as they were, so a consortium of mixed releases works, and each door gives what its own release gives.

- `Node.Backing` is the rule. Five yeses count only until the request's last batch closes, since a later one may have missed the reports. A no for an operator's own fault does not count.
- The desk keeps the receipt by the request's bytes, so a caller that comes back is not packed or charged again. A door whose share is full still hands it out.
- A caller is told `tryLater` with `in_line` and the new `checking`. Every released client takes that as "come back".
- Clients before `0c3b93c` know no line, and go from door to door. Each door would have packed the request again, up to seven parcels for one slow site. So a door packs nothing that five hold
  and that is undecided. Once it is decided, a door that lacks the receipt makes a second parcel.
- With the default `lifetime`, a request expires as its last batch closes. An owner who was told `checking` therefore asks for the outcome, before making a new request.
  Released clients do not, so passing noes count in the last quarter of a period. Otherwise they could ask without end for a silent site, and never show why.

## Both counts

The requests that were rejected after their receipts are rejected still, before them. Each owner is told to carry on.

| Run | Good requests that lapsed | Told to make a new one | Clients that then had a certificate |
|---|---|---|---|
| Liars, on real processes: 25 requests a second for 12 s | 225 of 260 | 225 | 18 of 18, in 29 to 41 s: six each of this release, `0c3b93c` and `e9294e5` |
| Liars, in the simulator | 1,419 | 1,419 | |
| Three slow operators, in the simulator | 517 | 517 | |

The client of `5c28eba` never makes a second request. It exits with the advice to do so, where it exited with the rejection.

## Cost

- A receipt takes as long as the fifth check: the scouts' visit, and then the others'. In `ci/smoke` the median is 0.8 s, and a returning owner's p99 in `ci/hard-day-native` is 2.5 s. A silent site waits for its retries, about 11 minutes at a period of an hour.
- A site that takes over half a second costs its owner a second call, and one that is silent keeps up to three calls open. They are held within the listener's bounds for polls.
- `Client.Submit` returns when its slowest site has a receipt. `ObtainAll` and the new `SubmitEach` do not wait for that one.
- A site that one or two operators fail, while too few others are up, never gets a receipt. This client shows the noes and stops after three requests. Those of `e9294e5` and `0c3b93c` go on until their `--timeout`.
- A released client whose request expires while it is checked makes a new one, and may get two certificates.
- A door keeps up to 131,072 receipts, at under 1 KiB each.

## The lab

It holds a request that a door is checking to all that a receipt promised: if it lapses, it counts as rejected, and no new request hides that. `retry_for`, `put_off`, `calls` and `ack_from_due` measure the wait
for a turn, as they did, and so end at the first `checking`. `ack_s`, `returning_p99`, `new_p99` and `fault_ack_p99` run to the receipt. The simulator also still judges from the five holds, except in the runs that are meant to lapse.

## What is left

A liar among the five yeses could fork its lane, and have the longer fork reported. The simulator found that in 2 of 4,260 seeds, each with an honest operator out too.
We thought that the door could only wait for all seven, or for the outcome. [It can do better](sure-yeses.md). A lying door can still hand out five holds.
