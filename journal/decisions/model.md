# The Spin model

**Problem.** Tendermint's proof assumes that an honest process never forgets. Lantern lets operators lose their disks,
and lets the fault limit move from one operator to the next. That part had been argued on paper only.

## Making it finish

All runs: Spin 6.5.2, gcc -O2, one core.

| Model | Case | States | Time |
|---|---|---|---|
| Every vote as a set of senders, with a step for each vote recalled in recovery | 4 operators, 1 liar, 3 rounds | 9,746,757 | 11 s |
| The same | 4 operators, 1 forgetful, 2 rounds; any case with 7 | stopped | over 60 s |
| Votes as counts; no vote that cannot help a new quorum; every old disk is an empty one | 4 operators, 1 liar, 2 rounds | 7,587 | 0.01 s |
| The same, with operators sorted after each step | the same | 1,919 | under 0.01 s |
| The same | 7 operators, 2 liars, 3 rounds | 1,455,412 | 3.0 s |
| The same | 4 operators, 1 forgetful, 2 rounds | 1,274,979 | 2.3 s |
| The same | 4 operators, 1 forgetful, 3 rounds | stopped | over 30 s |
| The same, in 12 GiB; too slow for CI | 7 operators, 1 liar, 1 forgetful, 2 rounds | 90,696,449 | 382 s |

Each cut removes only steps that hold an operator back, so it keeps every bad state. Message queues were never tried:
"sent once, known to anyone from then on" covers delay, loss and reordering with no state at all.

Sorting scrambles the names in a trail. Searching for counterexamples without it was the first answer, and a poor one:
breadth-first search ran past 30 s, and depth-first search gave a trail of 150 steps where 28 suffice. The names now
move with the sort, outside the state.

## What it found

The design said that an operator counts as forgetful "until it has signed a window first proposed after its restart".
With that rule (`EARLY_TRUST`), four operators and never more than one of them forgetful, an honest key signs twice:

1. In round 0, operators 3 and 4 precommit A. Operator 4 loses its disk, and with it its lock.
2. In round 1, B is proposed for the first time, and decided with 4's votes. Operator 4 signs B, and is trusted again.
3. Operator 2 signs B and loses its disk. B has two signatures, so no peer has a published window to give it.
4. Operator 2 sees round 0's prevotes and precommits A. That is the third precommit for A, so it signs A.

Operator 4's forgotten lock still matters after 4 has signed, because the batch is not over for the others. Two heads
with a quorum each were not reachable at this size (5,454,195 states). The trail needs peers that have none of
operator 2's round 1 votes, as after a crash of their own or with a liar among them.

The rule is now one window longer: the operator must have signed the *next* window too. That window's cut shows that a
quorum saw this one published, so any 2f peers include one that can say so. `NO_RECOVERY` shows that this question to
the peers is what makes the rule hold. The rule is about counting faults, so the change is in the runbooks and the
threat model, and not in the protocol.
