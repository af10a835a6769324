# A slow DNS hook kept other sites from being renewed

**Found by** an independent test of the fixes to the owner's tools. Beside a hook that took just under a minute, a site with a quick one got no certificate in a whole run. Of ten sites with slow hooks, none did.

**Cause.** Hooks took turns for each name, so all orders advanced in step, and none was ready when the run ended.

**Fix.** An order keeps the floor for all its names, for up to ten minutes. A call that takes a minute still gives it up. Counting that minute from the order's first call would let hooks that do not hang overlap, and lose each other's edits.

**Test.** `TestSlowHooksStarveNoOrder`. `TestAHungHookGivesUpTheFloor` drives whole orders.

**Second fix.** A quick order still waited eleven minutes for each slow program. Now an order that looks set to take over three minutes gives the floor up after each call, and only one such order goes on at a time.
`TestAQuickHookGoesBetweenTheCallsOfSlowOnes` and `TestLongOrdersTakeTurns` show it. Always taking the shortest first would let a stream of short orders starve a long one.

**Third fix.** A test of the second found that a long order got one call for each whole short order: five minutes of calls took 65. It now keeps the floor for as long as it has waited, up to three minutes.
`TestAStreamOfShortOrdersStarvesNoLongOne`.

**Cost.** A short order can wait about three minutes for each other program, and a long one eleven, and the short ones besides. Hooks still share a run's three hours, and orders that need over ten minutes each still advance in step.

**Since then** [a long call keeps the floor](hook-beside-a-long-call.md).
