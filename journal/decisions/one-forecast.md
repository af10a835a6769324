# One forecast admits an order

**The problem.** Offered three times its rate, a consortium issued a third of that rate, and took seven minutes to recover. A door looked only at its line, which stays nearly
empty while the queues before and after it fill. So it took five orders for each that it finished, and polls took the CPU. This replaces the overdraft of [the entrance](acme-entrance.md). Its times and its listener [have since changed](an-overload-that-ends.md).

Each figure is from one run on a busy machine, where the same build varied by a fifth. Two operators were out, and the five others shared one core, unless it says otherwise.

## The rule

A door has as many orders under way as it has finished in the last 8 s, plus 64. By Little's law each then takes about 8 s. The rest wait at `newAccount` or `newOrder`, in a fair queue.

| Question | Answer | Why not otherwise |
|---|---|---|
| What does not count? | An order with no challenge after 5 s, one that an order 10 s younger has overtaken, and one with too few passers | With a plain limit on age, every order of an overloaded door falls out of the count, and the queue grows for ever. A failure overtakes nobody, since it skips the seal |
| How does an idle door take a burst? | While someone waits, it looks every 50 ms whether its CPU, its seals and its line keep up. If so it takes 8 more for each core | A window alone doubles once in an order's time, and throttles a door whose orders all take over 8 s by their sites' doing. A door that wrongly thinks itself busy loses little, so the test is strict: 3 ms late |
| Who waits? | Accounts with an override get one turn, failing ones two, and new and returning ones 32 each | The line weighs a provider by its limit, so a small account would wait a round of thousands |
| Who is refused? | Whoever would not have a turn within 19 s, or by a minute after the queue began | One limit of a minute would make every certbot of a lasting overload call three times, and let no Caddy in |
| What does the name's listener do? | It stops accepting while a small account is within 13 s of that limit. Then it takes twice its late pace, with five seconds of that in the kernel's queue | See the refusal's cost below |

## Results

The lab's owners have certbot's, lego's, Caddy's and dehydrated's habits, TLS and one name. Rates are certificates a second from 30 s to 120 s of the load.

| Run | Before | After |
|---|---|---|
| Just past the best rate | 74, with 77 offered | 82, with 90 offered; 90 in the best 30 s |
| Three times | 39, and the lab ran out of sockets | 91, 69, 88 and 77, as the rules below changed. The last is the present build |
| Three times, with a serving worker each | Not run | 71, with 200 offered |
| Ten times, at operators of 0.08 of a core, which gave 19 with 30 offered | Not run | 17 |
| Largest operator | 581 MiB | 408 to 529 MiB |
| Three times at the operators' own URLs, with all seven up | 26, where 78 were sustained | 70, with 159 offered. That run measured 53 as sustained |
| `ci/acme-overload`: owners lost after their order was taken, of 4,300 | 482 | 0 in two runs. 275 and 478 were refused or dropped before they had one |
| `ci/providers-rush`: small accounts' p99 | Not run | 23.6 to 26.3 s in three runs, and none refused |
| `ci/acme-burst`: 15 s of work in 5 s | Not run | Nobody lost, in three runs; p99 17 to 21 s |
| The mix of `reissue` at 40 a second, side by side: median; p99 | 3.52; 9.3 s | 3.59; 8.7 s, with the 64 cut to 8 so that the rule could bind |

Ten times at a whole core could not be measured: the lab ran out of sockets. In the runs at three times and more it also held owners up, at its limit of 8,000 calls.

**Recovery misses its target after a long overload.** After 20 s at three times, owners who came 80 s later had a p99 of 3.7 s. After 120 s, those who came from 60 s later had a median of 21 s, and over 1% were lost.
The doors issued at their best rate meanwhile. A client whose SYN is dropped goes on trying the name's addresses for up to four minutes, so the overload outlasts its cause. A refusal would end that client sooner, and serve it never.

## What we changed in the design

| It said | Now | Why |
|---|---|---|
| In place of the entrance | Its overdraft, its refusals and its late answers are gone. The rounds stay | They are all that keeps one source's flood of polls from filling the run queue. The forecast counts no polls. Not measured without them |
| In place of the backlog | It stays, but no longer shuts the line | Orders that were made long ago and pass together meet no forecast. With no backlog, 76 of 200 such owners get 503 at finalize |
| The line stays | Slow seals no longer count as its lag | On separate machines at 3,100 a second, that lag held the line at one order a second for 70 s while the validators stood idle |

## What failed, and wrong guesses

| Try | Result |
|---|---|
| The forecast with refusals in words only, at the operators' own URLs | 39 and 56 of 110, against 35 before. A refused owner cost 1.9 ms and a served one 8.5 ms, so three times the load leaves about half. Those clients' handshakes used P-384, which was 0.8 ms of that. An operator's own URL still has this limit, since it must not drop a revocation |
| Time to spare while the backlog has any room | It has some after every seal. A door that sealed four a second took all of 720 orders. It now needs 16 places |
| A new burst whenever the queue has been empty | Each dip gave a new minute of grace, and the listener let in hundreds. With 20 s between bursts, three times went from 69 to 88, and refusals from 5,900 in a longer run to 2,700 |
| Shedding at a third of the limit, and opening at 1.5 times the pace | Also 88, with 1,100 refusals. Not kept, since it drops the SYNs of a burst that could be held |
| Shedding no sooner than refusing, which waits until a queue has lasted | At ten times, nothing was issued for 50 s, and 11 a second in all. The listener now goes by the pace since the queue began: 17 |
| A listener that is unlimited again 10 s after its door was busy | The flood's handshakes kept calls from reaching the forecast, so the door did not look busy. The limit now lasts while it keeps anyone waiting |

## What is left

- A door that sheds fails the name's health check, which stands in the same queue. That moves clients to other doors, and with fewer than three left the DNS lists all, dead ones too.
- Small doors issue in waves, since orders that are taken together finish together.
- The three known bugs of a door that seals or confirms under three a second stay. Their owners have their orders already, or are clients that cannot wait past one call.
- Nothing here ran at full size. [The scenarios for that](overload-at-full-size.md) later missed their targets.
