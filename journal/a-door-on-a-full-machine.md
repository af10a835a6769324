# A door on a full machine

[The last check](promises-checked.md) ran `acme-hour` and `hard-day` at full size on separate machines, and both lost good requests in ways that one machine had not shown.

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

## Two tests that were wrong

- `ci/replace-operator` failed about one run in four on two cores. Its liar's door handed out certificates that counted its own signature, which it had sent to nobody, and the judge took those for the CA's.
  The lab's owner now checks what a declared liar gives it, as the manual says to, and fetches the order elsewhere.
- The test that a lying door's challenges do not hold up another's had a period of one second. In 40 runs it failed in just the three that crossed a close.
  That is the product's order, and is left: for up to a challenge's deadline after a close, new challenges wait behind the last batch's.
