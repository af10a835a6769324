# A restart in a handover waits for the newcomer

Open, and no safe fix is possible. It costs time, and gives no wrong answer.

**Found by** a review of the handover, and staged by an independent test of the operator's tools. Operators 1 and 2 are down, the newcomer has not started, and operator 3 restarts.
The old policy's last batch waits for the newcomer, though five of its operators are up. Health names whom operator 3 awaits.

**Cause.** An operator that starts with an amendment needs answers from five of the new policy, and only four are up. [handover.md](../../decisions/handover.md) has the rule.

**Why it stays.** Operator 3 has the same files and hears the same answers in a second run. There the handover is long over, its machine is back from a snapshot, 4 and 5 are
cut off, 6 lies, and a thief has the evicted key of 7. To take part is to sign a second window n+1. Only an answer from 1, 2 or the newcomer tells the runs apart.

| Option | Result |
|---|---|
| Take part on the old policy's word | Two heads: `model/check.sh breaks HANDOVER NO_ECHO` |
| Wait only if the key file or the policy file has the amendment, and not just the data directory | Not built. It cures the plain restart, and loses the second run, in which all three are equally old |
| Take part if its clock, and those of all who answered, are before the handover's close | Built. The restart no longer waited, and `TestEvictedKeysMakeNoSecondHeadWithAnOldDiskAndOldClocks` got two heads. Safety rests on no clock, so it was undone |
| Prove that the disk is fresh by a mark in memory that outlives the process | Not built. It does not outlive a reboot |

The new policy has no quorum either while this lasts, so the next batch would wait for the same operators.

**Test.** `TestKnownBugARestartInAHandoverWaitsForTheNewcomer`, which is expected to fail.
