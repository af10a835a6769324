# Splitting the node, and effects as data

## The problem

The release's `Node` had 62 fields and 148 methods. Its files looked like parts, but they were embedded structs, so any method
could touch any field, and many did. Its output was a list of closures: a test could run it, and could neither print nor compare it.
It imported the validator, the peer network and the write-ahead log, and read the disk itself.

Two faults came of that shape. The key signed a window inside the step that decided it, and only the *sending* waited for the sync;
a hardware module that logs its signatures would have held one that the disk did not explain. And the code that turned the node's
state into what clients see lived in the operator, where the simulator never ran it: an operator that skipped more batches than it
keeps showed an empty history for a moment, and the operator dereferenced its last list.

## Options

| | For | Against |
|---|---|---|
| A package for each part | The compiler enforces the borders | Nearly every field of a parcel is shared by three parts, so most names would be exported |
| Parts that send each other events | No part knows another | One record would become four internal messages, and the order in which they are handled would be a new thing to get wrong |
| **One package; each part a struct that names the parts it uses** (kept) | A part's first lines say all that it can reach; none can reach `Node` | Only review keeps the order acyclic |

Sorting the parts into an order found the three real cycles:

- The writer asked the close whether this operator had reported. The close now tells the lanes (`closed`).
- Carrying a batch over started checks, and checks asked what was carried. `carry.finish` now returns the reopened requests.
- Checks asked admission whether there was room, and admission reads their backlog. That is the one call that points up.

A `Ready` has writes, sends, answers, checks and tasks. A task is a struct with its inputs and a place for its result, and comes
back through `Done`. We thought of giving each task a `Run(Store)` method, which would have been shorter; the node would then still
have contained the code that does I/O. That is in `internal/operator/driver`, which the simulator runs too.

Votes and records are still signed inside the step, with the peer key. They are stored with their signatures and named by their
hashes, so making that an effect would cost a second step for every record, and the key vouches for nothing public.

## What changed in behaviour

- Signing is a task, so other things can happen before the signature is back. A report now waits for it; otherwise overdue batches,
  10 ms apart, would close lanes that lack their operator's signature, and entries would be made again for nothing.
- The simulator's check "recorded before it is sent" became "recorded before the key is used". The planted bug `key-before-sync`
  fails it at seed 3.
- The outcome lists that a node shows change only when the log has taken a new window, so they never go back.

The simulator passed 1,000 seeds on the first run after the split, and each of the release's planted bugs was still caught.
