# One lying source stalled `lantern verify` for minutes

**Found by** an independent test of the relying party's tools. A source sent a revocation list at a byte every 5 s. Seven of twelve runs had not ended after 120 s, though an honest source had answered at once.

**Cause.** Any byte of any list put the round's timeout off, for up to ten minutes.

**Fix.** Once some source has given the window that is due, the round ends at its usual 15 s. Lists that come at under 1,000 bytes a second count as stalled.

**Test.** `TestADrippingListDoesNotOutlastAnHonestAnswer`. **Cost.** A link slower than that cannot fetch a list that takes it over 15 s.

**Not taken.** Cancelling a download once its list is held: a liar can name an older window, whose lists nobody else sends.
