# ACME orders under overload

## The problem

A native request is refused before any work is spent on it. An ACME order is validated first, and nothing counted that work.
`scenarios/ci/slow-validators.toml` offers over twice what the operators can validate. With half of it through ACME, challenges
filled the validators, their owners gave up, and requests that had a receipt were rejected for the wait.

| `slow-validators`, 3,600 good requests | Issued | Wrongly rejected |
|---|---|---|
| No ACME | 1,746 | 0 |
| Half through ACME, before | 646 | 8 |
| With a bound on each door's undecided challenges, four runs | 1,156; 1,131; 1,120; 1,051 | 0 |

Some of the loss stays: an order needs all seven to validate it where a native request needs five, and the lab's owners give up
after 2 s.

## Options

Only the last was built.

| Signal for refusing new orders | Why not, or why |
|---|---|
| The validator's queue | A provider's native burst would shut ACME out, though accounts take turns and a challenge would not wait |
| How long challenges take | Silent sites take 30 s with no overload at all, and one account could fake it |
| **The number of undecided challenges, against the configured rate** | It is the node's own rule for requests. It acts before the queue builds, and half of the room is kept for accounts with nothing in flight |

A challenge counts until five have passed it or three have not, so one slow operator uses no room.

## `overload`

Six times the policy's `capacity` is offered. Once the door also refused orders while its operator refused requests, runs issued
1,506 to 3,045, against 1,163 to 1,705 before. But on a machine at a load average of 200 to 300, three runs of nine rejected 77 to
435 native requests for want of verdicts. The bound on challenges was far above what a batch could hold, so it is now also tied to
`capacity`. Five runs then rejected none and issued 2,063 to 2,992, beside five without ACME that issued 1,976 to 2,351. The load
average had fallen to 120 to 170 by then, so that does not show that the change was the cure.
