# An overload keeps the rate, and ends with its cause

**The problem.** [On separate machines](overload-at-full-size.md), [the forecast](one-forecast.md) issued 84% and 69% of its best rate at three and ten times that, took minutes to recover, kept small accounts waiting in a providers' rush, and lost 6 of a burst.

Unless it says otherwise, a figure here is from one run of `acme-overload.toml`'s traffic with batches of 30 s. Two operators were out, and five had a third of a core each, on two cores apart from the lab's four.
The machine's load average was 35 to 140, and the same load cost up to a fifth more from one minute to the next. So differences under a tenth show nothing. **None of this has run at full size.**

## The causes

There were five. Small operators' CPU was full throughout, and only the large ones stood idle.

| Cause | How we knew | Change |
|---|---|---|
| A door had 8 s of orders under way, and an order takes 5 to 7 s across continents. A door whose orders take longer falls to what the floor and its timers' test allow | At 3,100 a second, doors with equal cores had issued from 11,000 to 38,000, while no call waited for CPU and the line was empty. In a model with orders of 9 s and late timers, a door took 1,300 of 4,000 | 12 s. The first 128 orders for each core need no prompt timers. The model then takes over 3,600 |
| A busy door counted the turns of the last 24 s towards the pace of a queue that was 5 s old | At ten times, each door let in 3,000, which was 150 s of work, and spent its CPU on sending them round | Only turns since the queue began count, and 64 more |
| A call that had waited 3 s for its peers began a new burst, which is right after an outage. Amid an overload it opened the listener | One door went from 216 waiting to 2,842 in six seconds, and another to 1,888 | Not within 10 s of finishing an order while shedding |
| A client whose SYN is dropped tries for minutes, so the overload outlasts its load | `ci/acme-overload-lasting`: a81975a7 was still at its full rate 100 s after it | After 30 s of shedding, a busy door closes the name's port. A refused client tries the next address, and exits if all refuse |
| Overload serves small accounts first, and they cost more: a handshake, an account, and for dehydrated two handshakes a call | With the CPU full, 85 a second in the overload, and 110 once only providers were left | None. The lab's `goodput` counts this as a loss if the load has providers |

So the handshakes at 3,100 were mostly not those of clients who waited in vain. One door had 43,000 fetches of the directory for 42,000 orders, and 36,000 more of a nonce, which are dehydrated's.

## The other changes

| Change | For | By itself |
|---|---|---|
| The floor of 64 is a least limit, and no longer added | Small doors had 14 to 18 s under way, and large ones 8 | Not measured |
| Small accounts may exceed the limit by what providers have taken, up to a third | They waited for a provider's order to finish, twice | In the model they wait not at all. In a rush their p99 at `newOrder` was 1.5 s |
| A queue's turns are spread over an order's time | Orders that finished together were replaced together, and twice over | The model takes under a third of them in a second, and took more than all. Real doors still issue in waves |
| In a burst, clients that cannot be sent round go first | Caddy, and dehydrated behind a worker, have one call | The model lost 79 of 2,000, and loses none |
| In a lasting overload a call waits for 15 s at most, and not 19 | With 12 s under way, half the load is worked off in a minute | |
| A busy door keeps the name's connections even with no reserved place | At ten times, 6,200 clients were let in, had their connections ended, and were refused at the next | 360 in a later run at 4.5 times. We think that the lab's idle Caddys had the places, since all its clients come from a trusted proxy's address |

## Results

| | a81975a7 | Now |
|---|---|---|
| 4.5 times for two minutes, no providers: in each batch, after 3,054 and 2,977 with 4,200 offered | | 2,506, 3,299, 2,058, 2,765: **88%, a miss** |
| The p99 of those who came from a minute later | | 12 s |
| Ten times for two minutes, no providers: in each batch, after 2,455 and 3,217 with 3,000 offered | | 3,100, 2,993, 2,559, 2,474, or 98% of those two. That was before the third cause was mended, and 3,000 may be under the best |
| The p99 of those who came from a minute later | | 11 s |
| `ci/acme-overload`: `goodput`, where 0.5 is due | 0.47 to 0.62, on another day | 1.05, 1.22 |
| `ci/acme-overload-lasting`: the two batches at ten times, after about 1,450 at three | 1,505, 1,050 | 1,640, 1,700, with orders that had meanwhile become cheaper |
| Those who came a minute later | Over 1% lost | A p99 of 3.5 s |
| **All that it served, of 20,000** | **13,064** | **8,147** |
| A rush at twice the rate, with the full mix of names: small accounts' p99 | | 26.6 s, and none refused |
| `ci/providers-rush`: likewise | 24 to 26 s, on another day | 16.8 s |

**The price of recovery is the row of all that it served.** Dropped clients were a queue that cost nothing, and many were served minutes later, at the expense of all who came meanwhile. They now exit with "connection refused", which does not name the cause.
A burst that a door can finish in about a minute is still held.

## What failed, and wrong guesses

- **A longer limit does little for a full CPU.** With 8 and 14 s side by side, and a floor of 16, the rates were 90 and 95. The waves were twice as high with 14.
- **The lab hid the listener's work twice.** One process has 8,000 calls open to the name at most. Once dropped clients fill those, every call waits for seconds, new accounts fall idle, and the rate sinks to a third. Use enough processes that it holds nobody up.
- **Not built:** a window that each order's time moves, as in FAST TCP. After a burst it would fall to the floor while thousands are under way. Nor did we delete the timers' test, since it alone lets in orders that all take over 12 s by their sites' doing.

## What is left

- A client that needs a new nonce from the name can lose its order while the port is closed. That was 6 of 8,155.
- The first minute of an overload is the worst, since the door then takes in up to 50 s of clients.
- An operator's own URL still refuses only in words.
