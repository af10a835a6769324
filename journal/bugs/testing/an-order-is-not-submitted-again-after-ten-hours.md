# In one simulated run, an order got no final answer after an outage of ten hours

**Fixed.** The fault was the simulator's.

**Found by** 5,000 new seeds at 99726834: `lantern-lab sim --seeds 70024796 --outage --amend --revoke --trace`.

**What happened.** All seven passed an order, and door 2 submitted it to its core. 0.15 s later every operator stopped, for ten hours.
After its start door 2 never submitted it again, and the audit found no final answer for it. Nothing false was said.

**Cause.** A door shows no order of an earlier run until its peers have said whether its disk is old. The real runner takes a first step as soon as it starts, and that step asks them.
The simulator stepped the machine of orders only at an event. Door 2 was the last to start, after the others had sent their own questions, and no new order came. So it never asked.
The first guess, a finalize that had not been synced, was wrong.

**Fix.** A simulated operator takes that first step too. `TestAnOperatorAsksWhetherItsDiskIsOldThoughNobodyCallsIt` fails without it.
Every run now also requires that each healed operator learns the answer.
