# Two liars that claimed room had the doors swamp two slow operators, and almost nothing was issued

**Found by** `scenarios/ci/room-liars.toml`, on four cores: 37 certificates, where 1,000 are due.

**Cause.** Three quick operators and two liars are a quorum with room. Names counted against that only after waiting five seconds, and by then the slow two had more work than a request's lifetime.

**Fix.** `protocol/native/lead.go`: a door gives no turns, but for one a second, while the names that it has passed since the last that a quorum passed are more than 64 and half of what a quorum passed in five seconds.

**After.** 1,066 in one run. **Test.** `TestADoorDoesNotOutrunTheFifthValidator`. ACME orders have only the older rule, and the hold before finalize.
That was enough in one run at 8ae4f6ed, with this scenario's liars and slow operators and a period of two minutes. All of 5,000 orders that came in 12 s were issued within 53 s.
A later run, with a period of a minute and 3,000 orders in 10 s, issued all 3,100 good ones within 36 s each. Its clients waited for 90 s. With the scenario's 3 s, all but one timed out.
With 9,000 in 10 s, all 9,100 were issued within 77 s each, so the collapse did not show. But 213 finalizes got 503 first, which the lab's clients repeat and [a stock client may not](../acme/a-slow-door-ends-stock-clients.md).

**Not taken.** Ignoring the room of peers that endorse nothing. A liar can endorse and still pass nothing.
