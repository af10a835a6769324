# One mechanism for lost messages, restarts and lost disks

## The problem

Four things need an operator to find out what it has missed: a lost message, a partition, a start (any
disk may be an old copy), and the answer "unknown" to a client, which is wrong if a receipt exists.

## Options

| Option | For | Against |
|---|---|---|
| Reliable links, and a recovery protocol with its own questions and answers | Each part is easy to picture | Links cannot be reliable across a restart, so repair is needed anyway. Recovery code runs rarely, and rots. |
| Links that may drop anything, and a periodic statement of where each operator stands | Recovery is the everyday path. Sending never blocks, so a slow peer holds nobody up. | Up to two rounds of gossip, one second, before a recovery ends or "unknown" is said |

Only the second was built. Each standing carries a stamp, random for the start and counted since, and
echoes the last stamp that it saw from its receiver. An echo proves that the answer is newer than the
question. When four peers have echoed a stamp and the operator has everything that they named, it
knows all that any quorum did before. The first time that holds, recovery is over. For "unknown", it
waits for a stamp made after the question.

Votes and windows travel *inside* the standing. If they were separate messages, a peer's answer could
arrive without the vote that it was meant to bring back.

Recovering operators answer each other, or seven that start together would wait for ever.

## Measured

Seven machines, 90 to 300 ms apart, starting together: 0.75 s from start to recovered. On loopback, 0.11 s.

Under a load of 250,000 a batch on those machines, an operator was ready 1.2 to 8 s after a restart or a real power loss early in a
run, and 7 to 14 s after a kill once its log had all the batches that it keeps. The target is 5 s. Every file of the write-ahead
log was then read: [restart.md](restart.md) has what was done about it. With an empty disk it was ready in 15 s.

## What was wrong

- Fetching first asked the peer that had named a thing, and went back to it on every second try. A liar
  that named data first and withheld it kept honest operators 4 to 7 s behind, and 10 of 1,800 good
  requests were rejected in the traitor drill. A peer that fails to send what it named now goes last.
- Fetching could not tell lost from late: see [overload.md](overload.md).
- The plan said that an operator is forgetful until it has signed one window proposed after its
  restart. The model shows that it takes two: see [model.md](model.md).
