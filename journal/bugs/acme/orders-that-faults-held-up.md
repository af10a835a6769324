# Four faults that held orders up

| What happened | Cause | Fix | Test |
|---|---|---|---|
| An order that only five had passed got no certificate while one of those was down, even with the other two back | Nobody asked those two again | While an order gets no seal and too few passers are up, its door asks those that missed it, every 4 s | `TestOperatorsThatMissedTheChallengesTakeThePlaceOfAPasser` |
| With exactly five left after a storm, a challenge took 22 s more | The door doubted one of the five, and so waited a site's time-out for the two dead ones, in case they were restarting. That is 20 s in the simulator, and silence shows after 2 | Once f operators are silent the rest must be sound, so the door waits for neither | `TestADoubtedFifthIsTakenSoonAfterTwoHaveDied`. The simulator now gives such a challenge 10 s, where it excused any wait |
| A door with a wrong clock took orders that it could not seal | Only the native door compared its clock with its peers' | `newOrder` does too | `TestADoorWithAWrongClockTakesNoOrder` |
| If `acme/` alone could not be written, all of an operator's endorsements for one door waited | The task that had just bound an order outwaited the disk | Its yeses to orders become "not yet", and the rest leave | `TestAnEndorsementDoesNotWaitForADiskThatFailsUnderIt` |

The cause of the second was found by reading, and fits the 22 s. The two seeds that showed it were not kept. A first fix waited only 4 s for any silent operator, and let orders go ahead on four sound passes during an ordinary restart.

**What is left.** The first fix works only while the client's responses are up. Most stock clients take them down before they finalize. No fifth operator can then validate, and the order waits for a passer to return.
