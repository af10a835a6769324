# A door on a full machine

[The last check](../reviews/promises-checked.md) ran `acme-hour` and `hard-day` at full size on separate machines, and both lost good requests in ways that one machine had not shown.

## A mutex that set the pace

In `acme-hour` the busiest door stopped answering in time from about 950 s. A dump had 7,900 goroutines at the mutex on which clients queue for the orders. Its metrics, which take the same mutex, needed 5 to 12 s.
The work under that mutex is some microseconds. But once waiters are old, Go hands a mutex straight to the next, which must first get through the run queue, and on that machine through the kernel's too.
So the rate of calls was one for each trip through the scheduler, whatever they cost.

| Option | Judgement |
|---|---|
| Split the orders by ID | The right end, and too large a change to make without a measurement to hold it to |
| Take the mutex less often for each call | A new order takes it twice. That halves the queue, and keeps the convoy |
| **Those that have to wait leave a function, and one goroutine calls 64 at a time** | Chosen. A caller that finds it free pays nothing new |

`BenchmarkCallsOnABusyMachine`, on four cores: 22.4 to 22.9 µs a call with the mutex, and 13.1 to 14.0 now. `hard-day` at a quarter of its size on one machine did not change, since its door never had that queue.

## New connections that cut off new connections

In `hard-day` the busiest door cut off 355,817 connections. At a quarter of the size about one good owner in seventy still got no answer to some call.

**A wrong guess.** We blamed idle connections that were closed just as their clients used them again, and had the listener begin to close old ones sooner. That changed nothing: 1,062 refused against 841.
Printing each victim's age showed why. Of 2,070, all but 13 had waited for under a second, while only a sixteenth or two of the budget was idle.

A connection counts as waiting for its client from the moment that it is accepted until its goroutine has read a call, and again after each answer. A listener that was behind so took its own backlog for silent clients, and accepted more in their place.

It now accepts nothing while the budget is nearly full and its oldest waiting connection is under a second old. We had once rejected such a rule, since silent clients could keep everyone out. With one second in place of five,
they must fill what is free of the budget anew each second to slow it. A second reader then kept a small listener waiting for 10 s from one address, so only a proxy or a source that has little gets that second.

| `hard-day` at 0.25, one run each | Refused | Abandoned after a receipt |
|---|---|---|
| Before | 841 | 40 |
| Closing old ones sooner | 1,062 | 405 |
| The queue of calls alone | 921 | 51 |
| And no accepting | **17** | **0** |

## The same run again

| `acme-hour`, seed 3, one run each | Lost | Timed out at a new order or finalize | Lost at `newAccount` | Exited after a receipt | Published |
|---|---|---|---|---|---|
| 637e7ea | 7,970 | 4,014 | 28 | 396 | 0.89 s |
| 4ca31cb, with both changes | 5,301 | 0 | 3,585 | 1,301 | 0.94 s |

The checker again found only `P4/good-failed`. The jam is gone, and two other losses grew. In the burst, the peers dropped ACME messages for the busiest door, and its new accounts were not confirmed in time.
Our guess is that clients now get 64 calls at the orders for each turn of a peer's, where they got one, and that accounts wait behind challenges in each peer's stream. We would give accounts a stream of their own first.
After the close, that door cut off or kept waiting more polls and downloads. We do not know which change did that.

## The runs

The runs in turn in [Performance](../superseded/figures-before-slices.md) use `lantern-lab node` on eight loopback addresses, with three cores for each operator and its sites.

| Run | Seed | Changed from the scenario |
|---|---|---|
| `hard-day` | 82 | `--scale 0.25`, two cores, 5,000 files, one batch, no brownouts, `load.stop_after="25s"` |
| `flood` | 83 | `--scale 0.3`, one core, 8,000 files, a quiet batch and then the flood of 10,000 sources, `load.stop_after="30s"`. The host was busiest in the third run |
| `clean-http` and `clean-acme` | 84 | `lantern-lab run`, two batches of 12 s, of 40,000 and 12,000 |

## Two tests that were wrong

- `ci/replace-operator` failed about one run in four on two cores. Its liar's door handed out certificates that counted its own signature, which it had sent to nobody, and the judge took those for the CA's.
  The lab's owner now checks what a declared liar gives it, as the manual says to, and fetches the order elsewhere.
- The test that a lying door's challenges do not hold up another's had a period of one second. In 40 runs it failed in just the three that crossed a close.
  That is the product's order, and is left: for up to a challenge's deadline after a close, new challenges wait behind the last batch's.
