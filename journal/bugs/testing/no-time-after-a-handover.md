# The simulator gave a door no time to answer after a handover

**Found by** `lantern-lab sim --outage --amend --revoke --seeds 4470155`. A door that had only its new keys could answer once those were in force. It was faulted 0.1 s after that, and answered 17 ms later.

**Cause.** A door has 30 s from the end of a handover. The audit computed that deadline before the call that notes the end, and so used the time from before it.

**Fix.** It makes that call first. The bound is the same, and so is the run up to that moment.

**Tests.** That seed.

**Cost.** None.
