# Newcomers wait behind providers

**Found by** arithmetic, for a day on which every certificate is replaced.

**Cause.** Accounts that have passed got 32 turns for every 4 of the unknown ones. Five providers with a standing backlog then leave 11% of the turns to small owners who bring 60% of the work.
All of those are unknown at a door that has just restarted, or that they have just moved to.

**Fix.** The unknown's weight is 64 times the odds that one of the last 512 newcomers passed, from 4 to 96. A flood of junk brings it back to 4 within some hundreds of failures.

| Option | Judgement |
|---|---|
| A low standing for accounts with many places | A flood of fresh accounts would then crowd out the providers |
| Let newcomers stand as passed while most pass | Silent junk takes 30 s to fail, and all that joins meanwhile keeps the standing, and its sockets |
| **A weight that follows the odds** | It applies at once to places that are in line already |

**Test.** `TestNewcomersGetMoreTurnsWhileTheyPass`.

**Cost.** Whoever can pass with many fresh accounts can cut the share of those that have passed from 86% to 25%. The same accounts could already have joined them.
