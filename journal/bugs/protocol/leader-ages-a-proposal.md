# A leader could age a proposal by holding its body back

**Found by** a model's reading of the core, and then reproduced in a test of the state machine.

**Cause.** A proposal's age was taken when it arrived. In an idle log no timer runs, so a leader could send the body up to a period later, and have entries made on CAA checks over 8 hours old.

**Fix.** The age is taken at the vote.

**Tests.** `TestALeaderCannotAgeAProposalByHoldingItsBodyBack`.

**Cost.** None: no round waits five minutes.
