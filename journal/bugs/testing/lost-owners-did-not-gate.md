# CI passed however many good owners were refused

**Found by** a model-run audit of changed tests.

**Cause.** `issued`, `ack_from_due`, `returning_p99` and `new_p99` had been made bounds on speed, which are only reported. In six scenarios the first was the only limit on refused good owners.

**Fix.** They gate again, with their old numbers.

**Tests.** `TestEachBoundIsEnforced`.

**Cost.** A machine that is short of CPU can fail them.

**What is left.** Two of the twelve bounds were then missed. They kept their numbers, under `known_misses`, which does not gate.

| Scenario | Bound | `3e43c57d` | With the fixes |
|---|---|---|---|
| `ci/hard-day-native` | `ack_from_due` 4 s | 7.0, 7.0 | 5.4, 5.4, 7.0 |
| `ci/idle-burst` | `issued` 700 | 854, 902 | 1,098, 1,317, and 599 beside five other scenarios |

The machine was busy in all of those runs. In the first scenario the median wait is 3 s, and a slow site and a lost DNS query come on top. [The first is fixed](../doors/a-first-call-was-held-too-long.md), and gates again. [The second is open](lapses-had-no-bound.md), and now gates at 300: `known_shortfall` has replaced `known_misses`.
