# A liar could strip the pass that an operator with a lost disk needs

**Found by** reading, when [the passes](../../decisions/acme-seals.md) were built. A test showed the operator saying no to an order that it had passed.

**Cause.** Only its maker can check a pass, so a copy of the request without one is as good to all others. An operator judges the first copy that it gets.

**Fix.** Before it says that it has no result, an operator sends the order's front door one search. The door answers with that operator's pass, which is checked as one in the request is.
No message is new. A door of an earlier release sends no pass, and an operator of one ignores it.

| Option | Judgement |
|---|---|
| The door signs the passes | Old and new would differ on which parcels are sound |
| Judge each copy | Changes the node, and a no to the first is final |
| Ask every peer | Six times the messages, and only the door is sure to have it. A lying door can lose the order anyway |

**Tests.** `TestLiarCannotStripAnOrdersPasses`, `TestDoorThatReturnsNoTruePassGetsANo`.

**Cost.** An operator that missed a challenge gives its no a round trip later, and at most 2 s. If the door is down too, or takes longer, the stripped copy still gets a no.

An independent reader found that a lying door could start another check during the 2 s, and so double the wait. None now starts then (`TestDoorCannotKeepAVerdictWaiting`).
