# On a lossy path, late answers outlasted certbot's patience

**Found by** an independent test of the doors. At 5% loss, 6 of 600 answers took over 150 s, and 3 were silent for over 45 s.

**Cause.** The kernel paces what it sends again too. One lost instalment made a silence of three pauses of 10 s, and each loss added a pause to an answer of 120 s.

**Fix.** Pauses are at most 4 s, and an answer is made to take at most 100 s.

**Tests.** `TestLateAnswerLeavesTimeForLosses`.

**Cost.** A fifth more polls from certbot and dehydrated, and twice the packets for each. No pace holds at any rate of loss.
