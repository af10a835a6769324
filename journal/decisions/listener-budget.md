# One budget for each listener

**Problem.** The listeners had five limits, each in its own unit: connections, body bytes, held status calls, held ACME
polls, and readers. Nothing counted what a handler built, and nothing added them up. `TestCrowdsAtTheListeners` on the code
before this change: 40 bulk status calls took an operator to 5,762 MiB. Once 15,000 connections were open, a newcomer from the
same address was shut out, both at a mirror and at an operator.

## Options

| Option | Why not |
|---|---|
| Lower each count | The memory is the product of a count and a size, and the sender picks the size. It also makes the shut-out come sooner. |
| Refuse newcomers when full, with a reserve for small sources | This is what there was. Behind a proxy, or a carrier's NAT, the crowd and the honest client are one source. |
| Shorter timeouts | They raise the crowd's cost only in proportion, and cut off slow honest links when there is room to spare. |
| **One budget in bytes, and evict whoever has kept us waiting longest** | Chosen. |

An honest client is told from a crowd by what it does, not by its address: it sends its call and takes the answer. So a
connection can be evicted only while the listener waits for *it*: idle, in a header, in a body, or not reading. The victim is
the one with the largest source among the 16 that have waited longest, which needs no table sorted by source. A wait dates from
the start of the header or body, so dripping bytes does not renew it.

Two refinements came from thinking through honest overload. Large calls may evict only those that have waited a second, or bulk
uploads would cut each other off and none would finish. And each purpose stops at its own sixteenth of the budget (held calls 10,
answers 12, bodies 14, small calls 15), so the cheaper and more urgent always find room.

A bulk status call is not charged its 60 MB: it no longer has them. It finds all its outcomes first, which are small, and builds
and sends the answers 128 kB at a time. Splitting it into calls of 32 IDs would have been less code, but each would wait for its
own round of gossip before it could say "unknown".

## Results

Peak resident memory in that drill, with a newcomer served after each thousand, on a busy machine:

| Crowd | Before | After |
|---|---|---|
| 40 calls of 1,000 IDs with 100 long names | 5,762 MiB | 307 MiB, and all 40 answered |
| 15,000 ACME bodies, 50 kB sent of 60 | shut out | 468 to 529 MiB in six runs |
| 15,000 idle connections at a mirror | shut out | 119 MiB |
| 15,000 headers of 1,000 fields at a mirror | shut out | 149 MiB |

## Wrong guesses

- A single status call was first charged for the largest possible answer. Ten thousand held calls that wake at one publication would
  then have asked for a gigabyte, and most would have been refused. They now pay for the answer that they have.
- The budget bounds what is live, and the garbage collector decides what is resident. The operator's pacer looked at the heap once a
  second, and a small heap allows 400% growth, so a crowd that arrived within that second could be multiplied by five. The first run
  of the ACME crowd failed, with its message lost; this is the only cause that we found, and the pacer now looks ten times as often.

## Limits

The kernel's socket buffers are not counted. A crowd that opens connections faster than the budget turns over (some 15,000 in
one round trip, at an operator) evicts honest clients of its own source too. The peer listener needs no budget of this kind:
it admits 512 handshakes of 16 kB each, and after that only the six peers, each with fixed queues.
