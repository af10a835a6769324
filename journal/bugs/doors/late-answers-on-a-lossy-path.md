# On a lossy path, late answers outlasted certbot's patience

**Gone.** Late answers were deleted in [the switch to slices](../../decisions/the-switch.md). The rest is as it was written then.

**Found by** an independent test of the doors. At 5% loss, 6 of 600 answers took over 150 s, and 3 were silent for over 45 s.

**Cause.** The kernel paces what it sends again too. One lost instalment made a silence of three pauses of 10 s, and each loss added a pause to an answer of 120 s.

**Fix.** Pauses are at most 4 s, and an answer is made to take at most 100 s.

**Tests.** `TestLateAnswerLeavesTimeForLosses`.

**Cost.** A fifth more polls from certbot and dehydrated, and twice the packets for each. No pace holds at any rate of loss.

**Left open then.** The same test was run six times on the fix, on a busy machine. At 5% loss, 1 of 3,600 answers was not whole after 151 s, where 150 s is promised. Of the 2,400 that were timed, 10 took 135 to 145 s.
None was silent for over 45 s, which is what ends certbot.

No test shows it. It takes a rare run of losses in the kernel's own retransmissions, a packet filter and 150 s of waiting, so none could show it every time, quickly and without root.
