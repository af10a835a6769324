# Two notices got the same rank, and operators served different ones for good

**Found by** an independent test of the operator's tools, with two drafts in flight and two operators restarting.

**Cause.** Both drafts outranked the same notice, and only a higher rank replaced another.

**Fix.** Within a rank, the notice that starts sooner stands, and the list's hash breaks a tie. A poll says which one it has.

**Test.** `TestNoticesOfOneRankEndAsOneEverywhere`. **Cost.** One more parameter, which earlier releases ignore: they keep whichever they took first.

**Not taken.** Polling from one rank lower, which would download the notice from every peer each time.
