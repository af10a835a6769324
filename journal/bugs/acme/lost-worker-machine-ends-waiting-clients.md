# The loss of a worker's machine ends the clients that wait through it

**Gone.** Late answers were deleted in [the switch to slices](../../decisions/the-switch.md): `TestPollThatWaitsForTheCloseIsParkedOrAnsweredAtOnce`. The rest is as it was written then.

**Found by** an independent test of clients, behind the shipped HAProxy file. Four of six real certbots and dehydrateds exited when one of two machines was lost, and five when it was shut down after an orderly stop.

**Cause.** Those clients are answered late, with the head first and the body over 100 s. A balancer cannot send a call again once it has the head. Tests only killed the process, whose kernel finishes the answer.

**Tried, and undone.** The core held such polls, if their worker said that a balancer could move them. The script that showed it then lost none of six. But a held poll needs the core, and an independent test of the fix found worse:

| Behind HAProxy | Answered late | Held |
|---|---|---|
| One of two workers' machines is lost: real clients that exit | 4 of 6 | 0 of 6 |
| The core crashes for 1 s: real dehydrateds that exit, at `badNonce` | 0 of 4 | 4 of 4 |
| The core is rebooted in 30 s: model certbots that exit | 0 of 42 | 42 of 42 |

The last zero is luck: over an hour, about 30 in 101 late answers would end within that outage. To answer at once would bring certbot back every second, which [lost owners by the thousand](../../decisions/waiting-crowd.md).

**Not tried.** The worker could keep the core's whole answer unsent for 20 s, and send it late only if it then has no link.

**Test.** One showed it.
