# The changes for half the cost, read again

A reader who wrote none of them read the changes to the path to a yes, from a81975a7 to 2a3c9284. No way to a forged certificate or a lost order was found.

## Changed

| What | Why |
|---|---|
| A resume has its line in the audit trail even if its halt had none | A halt goes ahead on a full disk. The resume then found nothing to end in the trail, and wrote no line. So after the next start, checks from before the resume counted again. `TestABrokenTrailStopsAResumeAndNoHalt` failed before |
| The shortcuts for keys and certificate requests are [taken out](../decisions/an-operators-arithmetic.md) | Reading found no difference from the libraries, but they gained 0.7, 0.9 and 0.3% |
| `TestASquareIsRightAtTheEdgesOfItsLimbs` is new | The assembly is right. But with an unsigned last carry, the old test passed in one run and failed in the next. The new one chooses what is squared, and always fails |
| `FuzzACompactFinalizeProvesOnlyItsOwnKeyAndOrder` is new | A liar can put any part of the key in the compact form's place for it. Only the comparison with the CSR's key refuses that, and the older tests of that form passed without it. 290,000 inputs found nothing |

## Read, and found sound

| Part | What was looked for |
|---|---|
| A request that stays in its parcel | A snapshot and its list are one atomic write. A copy counts once the disk has it. An old parcel parses under any later policy |
| Tiles and brief changes | A cut between the two tables' commits, a gap, pruning, a stale policy, earlier releases' tiles |
| An order's record | A change that is appended to a remnant while the cache has the whole order. A new request always writes it whole |
| The accounts' filter | Commits during a scrub, and a scrub that fails. Only a record whose commit has failed could seem absent |
| The workers' links | Every length is bounded before it is read, and a result belongs to one link |
| The wait for a sixth passer, and a refused parcel's second examination | Both only change when something happens, and both are bounded |

The short upgrade drills passed, and so did seeds 731400001 to 731400200 with amendments and revocations. No power cut was tried on the real stores beyond what their own tests do.

## Left

- A link has no deadline for writes. A stolen worker that sends keep-alives and reads nothing can make a core hold 512 writes of 256 KiB or more on each of its links. HTTP/2's flow control allowed the same.
- A malformed report of 2 MiB can make a core allocate about 40 MB for a moment. Its link then ends.
- A halt that has no line, and whose file is then deleted by hand, left no line for its resume. That has [since been fixed](../decisions/halting.md).

## Tests and the lab

No check of the judge or the checker was weakened, and no scenario's bounds or load changed.

- **One test was eased.** `TestAnOverloadedDoorKeepsItsRateAndShortQueues` allows 12 s of orders under way, where it allowed 8, since the design changed. It allows 18 s of waiting, where it allowed 22, so the sum stands.
- The halt's drill now demands that orders from before a resume are refused, where it demanded that they finish. That is the new promise.
- An endorser's request across a restart is now tested in two parts, by the orders and by the core. The link's tests were written anew, and cover as much.
- The lab's owners check a door's signature in one handshake of 64. A door does the same work in the others.
- The cheaper lab gives operators the same calls, answers and handshakes, as far as reading shows. **That was not measured:** nobody has timed one build of the operators under both labs.
- Two changes do lighten the operators' work, and neither is in the benchmark of cost. A TLS connection stays with its worker, which matters with several workers. And `scenarios/measure.py` has clients drop a connection after 3 idle seconds.
  Its figures cannot be compared with earlier ones without saying so.
