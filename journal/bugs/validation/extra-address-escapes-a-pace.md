# Names with an extra address escaped their host's pace

**Cause.** A pace was kept for a name's whole set of addresses. [Three cures had failed](limits-of-the-host-rules.md): the two that worked let a stranger spend a host's turns on visits that never reached it.

**Fix.** Two of them, put together. A name that lists an address which has refused a visit takes that host's turn, *and goes only there*. A stranger then gains nothing over listing the host alone.
If that visit fails other than by a refusal, nobody is blamed, and all the name's addresses are tried. So they are at every fourth refusal.

| 1,000 names in ten seconds, at a host that takes 20 a second, on a simulated clock | Visits |
|---|---|
| No extra address, in the earlier trial | 1,288 |
| Each with one, in the earlier trial | 4,254 |
| Each with one, now | 1,325 |

**Tests.** `TestAnExtraAddressDoesNotEscapeAHostsPace`, `TestAStrangerDoesNotSetAHostsPace`.

**Limit.** A name that fails at the host gets one unpaced visit for each paced one.
