# A door that hung after `checking` cost the client 21 s

**Found by** an independent test of receipts after verdicts.

**Cause.** The client took `checking` for a place in line, and let the door hold its next call for 20 s before it tried another.

**Fix.** While all its requests are being checked, it allows as long as it has waited so far, from 2 to 20 s. It still adds a second door only after 40 s of calls that bring nothing.

**Tests.** `TestADoorThatHangsAfterCheckingIsSoonLeft` and `TestASlowSiteIsAwaitedAtOneDoor`.

**Cost.** Up to four more calls for a slow site. A door that hangs after 20 s of waiting costs what it did.

## The fix let a liar hold the client for 271 s

**Found by** an independent review of that fix. A door that said `in_line` held it for 85 s.

**Cause.** Short calls take longer to add up to 40 s, and after each the door may ask for a rest that trebles the time so far.

**Fix.** A wait that begins with short calls lasts 40 s and one more call, rests included. Then the client adds a second door.
Shorter rests for all would undo a busy door's load shedding. Counting each rest in advance would take a slow site to a second door after 20 s.

Those 40 s first ran from the end of the first short call, which a liar could put off by answering an earlier one early. That made 100 s. They now run from the start of the submission.

**Tests.** `TestADoorThatSaysCheckingHoldsNoLongerThanALine` and `TestADoorThatTimesItsAnswersHoldsNoLongerThanALine`.
