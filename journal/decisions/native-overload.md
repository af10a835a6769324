# Finishing first in a native overload

**Problem.** With a tenth of a core each, operators issued [0 to 438 of a burst where 700 are due](what-slices-cost.md), so CI ran eased copies of two scenarios.

**Causes.** Callers took 39% of an operator's CPU, and accepting them 15% more. Go runs goroutines in turn, so each step of a request waited behind hundreds of new connections.
And many owners [were told that an included request was too old](../bugs/doors/included-request-called-too-old.md).

**Change.** While over four goroutines wait for each core, the listener leaves new connections in the kernel's queue. It still takes one for each millisecond of CPU that the process gets, so that work on old connections cannot shut out new ones.

Both columns have the fix for "too old". The bursts ran side by side on eleven cores, with a first form of the change that took one connection after each wait. The others ran at 34ccefc4.

| Issued | Without | With |
|---|---|---|
| The burst, at a tenth of a core | 303, 280, 933 | 1,107, 1,270, 1,283 |
| The burst, at 0.06 of a core | 308, 125, 475 | 529, 647, 583 |
| `ci/cpu-collapse`, and how many expired after their turn | 5,199; 99 | 5,440; 14 |
| `ci/overload`, eleven cores | 4,059 | 4,060 |
| The same, while the host took about 40% and 50% of the CPU | 4,062 | 3,237 |
| The same on three cores, of which the host took half. Both fail | 685 | 403 |

So it helps where a crowd of connections is the load, and may cost something where the whole machine is short. An owner's repeated call also waits in that queue: in the burst, the median receipt took 19 s against 9 to 16.

**The floor** was first counted in naps. On a busy ACME door a nap lasts a whole run queue, and owners timed out dialing. By the clock, 400 a second is all the CPU that a starved operator has.
With the checker's probe on three cores, the burst issued 420, 725 and 629 with that floor, of which runs 65 to 461 expired after their turn. With the floor by CPU time it issued 660, 1,056 and 719, and none expired.
Beside other scenarios on those cores, both issued under 150.

**Wrong guess.** The first run with the change issued 152 against 953, and looked like a loss. Its log had more entries, which is how the other bug was found.

**What is left.** CI has both scenarios in their first forms again. The judge still excuses a request that expires after its turn where a scenario allows refusals: `ci/cpu-collapse` had 14 such, and 499 on an overloaded machine.
A request lives for three periods, and a door cannot know at its turn that the CPU is about to go. At a period of an hour no turn is given in the last minute.
