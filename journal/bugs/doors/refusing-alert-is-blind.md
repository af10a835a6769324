# `LanternRefusing` stayed at 0% while a door refused 93% of its requests

**Found by** an independent test of the runbooks. The door's share of the batch was full.

**Cause.** Only refusals after a turn in line were counted.

**Fix.** The desk counts what it turns away too: at a closed door, over an address's allowance, or from a full line.

**Tests.** `TestClosedDoorSendsItsLineElsewhere`, `TestOneSourceCannotFillABatch`, `TestFullLineTellsThoseThatItDrops`.

**Cost.** One greedy address can raise the ticket.
