# An entrance for ACME calls, and quiet waiting

This follows [ACME past its limit](../superseded/acme-past-its-limit.md). Unless it says otherwise, a run is `hard-day` or `acme-hour` on one machine, with
`lantern-lab node` on loopback addresses, and with the load, the cores and the files scaled together. That reproduces the loss of clients in two minutes.

## The problem

We had one symptom, lost clients, and had treated it as one fault. Sampling the busiest door's metrics every few seconds showed four.

| Seen | Cause |
|---|---|
| In `acme-hour` on separate machines, the line was empty and the listener half used, and new orders still got 503. The machine went from half to 94% busy as the hour went on | The crowd. 33,000 certbots, each answered after 20 s, were 1,600 new connections a second. A late answer is about 30 packets, and those machines' network costs them CPU |
| On `hard-day`, 25 calls for an order in place of 13, with hardly a poll held | New orders that were held for a shorter line took the files, so polls of challenges came back every second |
| 1,127 connections cut off in two minutes, at an eighth of full size | The listener made room by closing idle connections, and all were young. A client's next call then crossed the close |
| A long line, with a third of the CPU idle | Sockets, all taken by silent sites. That is [the scouts' entry](acme-scouts.md) |

And the semaphore that ranked calls for the CPU did little. It guarded only the check of a signature, and a goroutine that holds it is running.
The queue forms elsewhere: in Go's run queue, and at the orders' lock. With workers it was given back at once.

## What lets a call in

| Option | Judgement |
|---|---|
| A bound on the calls in service | Their number is the rate times the disk's and the step's delay, so the right bound depends on the machine. Not built |
| Watch the run queue's length, and adjust a rate | One more estimator. Not built |
| Give no turns while the door is behind | Under lasting overload it is always behind, and issues nothing. Not built |
| Rounds: 64 calls for each core, and the next round after one trip through the run queue and the lock | Chosen. It has no threshold, and costs an idle door one goroutine in each round |

Those that wait stand in the line's own fair queue, with one more standing above the rest for calls that start nothing. Rounds of 16 and of 128 calls for
each core were tried on `acme-hour`'s burst at half size, on a saturated machine: 1,797 and 1,173 refusals.

**What went wrong first.** Both were worse than before, when nobody had been refused in that burst. Without an entrance, thousands of clients' goroutines
outweigh the validator, so orders are taken and wait in the line, which costs no file and may last 200 s. With one, the validator wins and orders wait at the entrance, which takes a file and may last 20 s.
So a new order that cannot wait now goes ahead, and is answered late. That must end, or lasting overload would have no brake. A rate for it would be unstable, since each such order brings a dozen calls 20 s later.
It is an overdraft instead, which is renewed only when the door has caught up. The same burst then had no refusal.

## The crowd

| Option | Why not |
|---|---|
| Fewer packets for a late answer | Linux paces nothing before a connection's tenth segment. `TCP_TX_DELAY` needs a particular queueing discipline |
| Longer answers for all | Caddy allows 30 s for the whole of one, and lego two minutes |
| One answer that lasts until the close | Each instalment keeps about 1 KiB of the kernel's memory, and each lost one adds its pause to the client's wait for a read |

Only certbot and dehydrated come straight back, and neither limits the whole of an answer: certbot allows 45 s for each read. They say who they are. So for those
two the delay grows with the crowd, up to two minutes in twelve instalments. A small crowd sees no change. We would rather not look at a User-Agent, but a client that is probed for its patience exits.

A read must yield something, so each instalment is a TLS record of its own, and a chunk, which makes Go's proxies flush. An answer of 120 s reached curl and Python's requests (with certbot's time-out)
whole, in 112 to 115 s: directly, with TLS, and through nginx, HAProxy and Caddy. The server had exited after 20 s.

Sending the head at once had a cost that this trial missed. Go's proxy closes a call's body when it passes the head on, and hangs up on the server if it had not yet seen that body end.
Up to 21 of 2,100 polls in a drill were cut short. The head now waits a tenth of a second, and none was.

The lab's clients had one limit of 30 s on a whole call. Its certbot and dehydrated now keep that for the head, and have 45 s for each read of the body.

## Polls of challenges, and cut connections

A poll that cannot be held is answered late, by as long as its challenge has waited, from 4 to 20 s. We had tried that before and judged it no cure, on a run in which the other three faults hid it.
Orders that are held for a shorter line now get only the room that parked polls have.

The listener says `Connection: close` once it is three quarters full and its longest-idle connection is under 5 s old. And while calls that it has yet to answer fill it, it leaves new connections in the kernel's queue.
We first meant to make `Accept` wait whenever it would cut off a young connection, but silent clients could then keep everyone out. On `hard-day` at an eighth of its size, cut connections went from 1,127 to none, and calls for an order from 24.8 to 12.6.

## A queue that nothing saw

With workers, there was one more. `acme-reissue` with one core for each core and worker, offered 1,200 good orders a second for two batches of 40 s, took new orders at full speed while its finalizes slowed to half.
A dump showed 3,100 parcels waiting for their proofs to be checked. Each such task kept one of the core's few slots while it waited for a worker, so a busy worker's delay set the rate.
And a finalized order needs no room, so nothing told the line.

The slot is now lent while the worker has the proofs, here and at the native door. An order that has waited 4 s for its receipt takes room in the line. One run each:

| | Issued in the two batches | Rejected after a receipt | Worst publication |
|---|---|---|---|
| Before | 20,385 and 17,396 | 692 | 11.9 s |
| After | 24,063 and 29,743 | 0 | 0.13 s |
