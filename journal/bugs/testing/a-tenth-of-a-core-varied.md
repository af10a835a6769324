# A tenth of a core varied from run to run

Two causes in the lab are fixed. Open: the bound of `ci/idle-burst` still depends on the machine's speed.

**Found by** CI. The scenario wants 700 issued. It gave 604, 912 and 971 there, and 451 to 649 on an idle machine. No receipt was broken.

**Causes.** Each operator has about one CPU-second for the whole burst, and two things took much of that.

- `slow-cpu` gave 5 ms of wall time in every 50. With seven cores or more, operators are pinned to the first seven, whoever else is there. They then had 6 to 8% of a core, and issued 242.
  A lab that woke late gave them up to 14%.
- The virtual machine hands free memory back to its host after 2 s. Touching 160 MiB, an operator's peak, takes 0.08 s of CPU if the pages were lately in use, and 0.3 to 0.9 s if not.
  So an idle machine did worst. With the recent pages held by another process, a run issued 555, where the one before issued 1,027.

**Fix.** With `cores = 1`, `slow-cpu` meters CPU time. Before such a run the lab warms 512 MiB for each operator, in pieces too small to be handed back; 8 s later, 160 MiB still took 0.09 s.
The scenario is unchanged. It is stricter by the 5 to 25% that a late lab used to give away. `TestARationIsOfCPUTime` tests the metering.

| Issued; one run for each figure, beside a load average of 130 to 350 | Before | After |
|---|---|---|
| Pinned to seven busy cores | 242 | 600 |
| Cold memory | 555, 734 | 877 |
| Five or seven free cores | 760 to 1,086 | 623, 821, 866, 874 |
| Beside another scenario on those seven | | 623, 630, 804 |

**Cost.** Three scenarios start a few seconds later, and take 3.5 GiB for that time. `ci/cpu-collapse` issued 5,054 and 5,072, where its bound is 3,000, and `ci/room-liars` 2,452 and 2,792, where it is 1,000.

**What is left.** A CPU-second does less on a busy host, and the rate falls faster than the CPU: 7.5% of a core issued 355. So CI still takes a miss of this bound alone, with 300 or more issued,
as an expected failure. The independent checker now reads every run that the lab fails, and must pass that one.

**Staged.** `TestKnownBugAStarvedDoorGivesTooFewTurnsInABurst` has a door at which no check ends before its owners give up. It gives 28 turns, where its part of 700 is 100.
So the figure depends on what the host finishes in those ten seconds. Later runs issued 510 to 1,273 beside a load average of over 100, and 1,046 to 1,262 in seven beside one of under 60.

**`0c3b93c` does much the same.** Under the old lab it issued 846 where this build issued 1,025 to 1,086, and 604 against 441 with 7% of a core. That is one run each.

**Not taken.** In a profile, taking calls had 28% of the CPU, of which proofs were 6%; messages and the node had 23%; and checks with their proofs and evidence 37%.
A door could issue more by leaving calls unread, but it could then not find the owners who should go first.
