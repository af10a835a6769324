# A door that hung after `checking` cost the client 21 s

**Found by** an independent test of receipts after verdicts.

**Cause.** The client took `checking` for a place in line, and let the door hold its next call for 20 s before it tried another.

**Fix.** While all its requests are being checked, it allows as long as it has waited so far, from 2 to 20 s. It still adds a second door only after 40 s of calls that bring nothing.

**Tests.** `TestADoorThatHangsAfterCheckingIsSoonLeft` and `TestASlowSiteIsAwaitedAtOneDoor`.

**Cost.** Up to four more calls for a slow site. A door that hangs after 20 s of waiting costs what it did.
