# Who counts as up

**The problem.** Links are one-way. An operator that nobody heard was healthy, and one that heard nobody was a spare. Doors and leaders waited for it, so a certificate took 3 to 5 s in place of 0.3.

**The rule.** Each pulse echoes the last that its sender heard. A peer counts for health, the doors and `reachable` only if that echo has moved within 2 s of this operator's own rounds. Catching up still uses any peer that is heard.

| Option, not built | Why not |
|---|---|
| Wanting an echo of a recent pulse | On slow links all would look down |
| Timing the echo by the clock | After its own pause, an operator would call all its peers down |
| A new field in the pulse | An earlier release refuses the whole pulse |
