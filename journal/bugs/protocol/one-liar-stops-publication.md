# One liar stopped publication for as long as it liked

**Found by** an independent test with a lying operator, on real processes.

**How it showed.** The liar gave one record to three operators and another to the other three, whose reports named them. It then kept
answering fetches with records whose parent was the other half's record. Nobody asked for it, and the batch was unpublished after 660 s.

**Cause.** All peers shared one want for each name, one search and one room. A record's arrival said that its parent was on its way,
whoever sent it. So a liar's progress put off asking an honest peer.

**Fix.** Each peer has its own wants, steps and room, and a message touches only its sender's. A reported tip that is still incomplete
after half a second is asked of every peer, by the age of the report and not of the missing name. Cuts, outcome lists and carried parcels are asked of each peer in turn.
The batch is published 0.3 s after its close.

| Option | Verdict |
|---|---|
| An arrival does not replace a want | Not enough. A liar sends a true chain, a record every 450 ms, and nobody else is asked: 33 hours for a full lane |
| Ask every peer for everything | Six copies of every parcel. [overload.md](../../decisions/overload.md) shows what copies do to a busy link |
| Leave any name to the first peer for one wait | Safe for parcels, whose names are known together, so the waits overlap. Kept for them. A chain's names come one by one, and the waits add up |
| Ask f+1 peers that have named a record | Kept. One of them is honest, and nobody waits |

**Tests.** `TestLiarCannotPutOffAskingAnother` has four lies against three kinds of lead, and all twelve failed before.
`TestPeersShareTheWorkOfALaneThatAllHave` counts the copies. The simulator's liar tells both lies, and its judge bounds
each close while liars stay. It finds the old code at seed 178.

**Cost.** A missing record is downloaded about three times, and a parcel once unless its first peer is slow. Between closes, parcels that
cost 6,144 may be on their way, where it was 4,096. At a close each peer has 4,096. No message changed. Five honest operators must have the fix.
