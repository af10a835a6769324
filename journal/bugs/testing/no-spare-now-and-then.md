# `ci/junk-overload` now and then breaks `P4/no-spare`

**Open.** At 81b42321, one order of several names among 1,980 was acknowledged within two seconds of its fifth pass, with no sixth. The machine's host was taking a quarter of its CPU, and other work ran beside it.
[The core before slices](../../reviews/review-of-the-entrance-and-scouts.md) did the same once. The record was not kept.

**What was tried.** Three more runs kept the rule. In the two whose records were read, none of 5,478 orders had only five passers, so they say nothing of the cause.

**The suspect, by reading.** A door gives its two seconds for each name, and the checker asks for them after the last. An operator that has missed one name is not awaited for the next, and nor is one that is always late.
If that is the cause, the door does as the manual says, and the rule should go by name. Neither was changed without a record to show it.

CI now gives this scenario ten cores, and not five.
