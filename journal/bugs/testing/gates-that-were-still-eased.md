# Three kinds of gate were still eased

**Found by** a model-run audit of changed tests.

**Cause.** Each had been eased after, or for fear of, a failure on a busy machine.

**Fix.** All runs here had four to six cores of a busy machine.

| Gate | Now | Runs |
|---|---|---|
| `goodput` was only reported | It gates, at 0.9 | `junk-overload`: 1.15 and 1.24. `junk-overload-native`: 0.98 to 1.39 in nine, and 0.895 with a compiler on its four cores |
| `bare-quorum` had ten cores | It has five | Seven passed |
| Nine scenarios allowed 3 to 15% `lapsed` | Seven have the default of 1%. `crash-all`, `long-pause` and `window-roll` keep their shares only as `lapsed_in_outage`, for a request whose own door or a quorum went down | Those three and `second-entry` had no lapse in 36 runs, three at a time. `idle-burst` had none in 13 |

Telling the two kinds of lapse apart [showed a bug](../doors/the-grace-outlasted-a-request.md).

**Tests.** `TestEachBoundIsEnforced`, `TestOnlyLapsesInAnOutageHaveTheirOwnShare`, `TestOnlyItsOwnDoorsOutageOrAQuorumsMeetsARequest`.

**What failed.** A bound of zero: `bad-network` had one lapse in 700, while a disk was slow. And 1% for the two that starve their operators: `cpu-collapse` had 0 to 165 of 9,000 in five runs, and `room-liars` 0 to 334 in nine.
They keep 10% and 5%. `TestKnownBugARequestLapsesWhileItsFifthValidatorIsStarved` stages that cause.

**Cost.** A starved machine fails more of CI. Four at a time on six cores, beside a run of `acme-hour`, the three with outages failed their old shares too.
