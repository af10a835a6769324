# A client let its first call be held for 20 s

**Found by** `ci/hard-day-native`, whose `ack_from_due` was 5.4 to 7.1 s for a bound of 4.

**Cause.** In the run that was read, no good request had been told to wait in line. But once a door had said that of any request, package `client` let it hold the first calls of all others for 20 s.
Their owners then heard nothing until the checks ended. A door that hung at that moment kept them for 10 s.

**Fix.** Such a first call is held for 3 s. The scenario then gave 3.3 s, and its bound gates again.

**Not taken.** Having the door answer once it has given a turn. The API promises that a call stays open until its requests are settled.

**Test.** `TestADoorThatHangsJustAfterShowingALineIsSoonLeft`.

**Cost.** One more call for a busy client's requests that wait in line for over 3 s.
