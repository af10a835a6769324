# The loss of a worker's machine ended the clients that waited through it (open beyond a worker's room)

**Found by** an independent test of clients, behind the shipped HAProxy file. Four of six real certbots and dehydrateds exited when one of two machines was lost, and five when it was shut down after an orderly stop.

**Cause.** Those clients were always answered late, with the head first and the body over 100 s. A balancer cannot send a call again once it has the head. Tests only killed the process, whose kernel finishes the answer.

**Fix.** A worker tells the core that a call came with `Lantern-Received`. Such a poll is held while there is room, so nothing is sent until the whole answer is.

**Tests.** `TestPollThatABalancerCanMoveIsHeld`. The tester's script now loses none of six, either way.

**Cost.** Those clients poll every 21 s in place of 101, and each keeps a file at its worker. A late answer also carried them through part of a long outage of the core: one of over 25 s now ends all of them, as it does other clients that poll.
The link has a new field, which an earlier core ignores, so the fix needs both ends.

**What is left.** With no room to hold it, a poll is still answered late. To answer at once would bring certbot back every second, which [lost owners by the thousand](waiting-crowd.md).
`TestKnownBugALateAnswerIsLostWithItsWorkersMachine` is expected to fail.
