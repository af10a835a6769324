# A door with a backlog of accounts confirmed none

**Found by** `acme-hour` at full size, on a machine that other work had overloaded: 52,756 good owners got "too few operators have stored the account" at `newAccount`,
where an earlier run had 4.

**Cause.** A peer may have 768 unanswered offers, and the room went to the oldest rounds. Once the backlog was 20 s long, each round was offered just before its deadline, and
its answers came just after. With answers that take 3 s, a door can confirm 256 rounds a second. Asked for 400, it confirmed none. The test shows that; the run kept no record that proves this to be its cause.

**Fix.** The room goes first to the oldest rounds that a quorum can still answer, at one and a half times each peer's present delay. The others get what is left, so a wrong
estimate stops nothing. In the test the door confirms 89% of what its peers can answer.

| Option | Judgement |
|---|---|
| Newest first | A burst that would be through in 20 s loses its first owners |
| Each peer passes over the rounds that it cannot answer in time | Peers then answer different rounds, and a round needs four of them |
| A limit on open rounds | Rounds that a liar keeps open would fill it |

**Test.** `TestDoorThatCannotKeepUpConfirmsWhatItCan`. At 545b1e0, one run at full size refused nobody, but its machine was less busy.

**Cost.** A comparison for each open round and peer, at each step. What is asked beyond the peers' pace [still fails](door-that-is-behind-asks-more.md).
