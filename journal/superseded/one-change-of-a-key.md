# Which of two changes of a key stands

**Problem.** Copies of an account merged by union, and a key with two successors closed its account. So [a change that had failed](../bugs/acme/failed-key-change-closed-the-account.md) could undo one that was confirmed.
The confirmed one must stand at every operator, also after all have been rebuilt, and a thief of the former key must gain nothing by that rule.

| Option | Judgement |
|---|---|
| Promise the old key for good | Only the new key signs a claim, so one liar could stop every change. An owner who has thrown the failed key away could never change again |
| Have the old key sign the claim | That signature is the change itself |
| Each operator keeps the change that it stored first | A liar gives a thief's change first to each operator that rebuilds. After three new disks it has the account |
| The door drops rivals once five have its change alone | If a rival reaches the others just then, the door has an open account and they have a closed one, for good |
| Ballots, with signed promises beside each change | Would also choose between two changes that both failed. It needs leaders, and 12 kB of signatures for each change |
| **Bracha's reliable broadcast, on the feeds that exist** | Built. The others were only worked through |

An operator's echo is that it has this change alone, so one that is rebuilt stops echoing a thief's once it has copied the true one. Its "ready" is one bit in the record, which earlier releases pass over.
Words of backing are stored, so a rebuilt operator gathers them from the feeds. Echoes count only within one round, or those of operators that were forgetful at different times would add up.

Between changes that all failed, operators [go by their promises](../bugs/acme/two-failed-key-changes-closed-the-account.md).

A peer answers a backed offer only once it backs the change too. An earlier release answers at once, so a mix confirms changes, with the old weakness.

**A deactivation always stands,** even one whose call failed. To let a change beat it, each 200 for a deactivation would have to exclude a change that is still gathering backers, which takes consensus.
An owner who races a thief must be able to rely on that 200.
