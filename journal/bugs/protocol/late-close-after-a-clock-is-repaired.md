# After a wrong clock was repaired, the close took ten minutes more

**Found by** a model-run test of suspected faults. With two operators down and a third's clock slow for a day, a close failed for 410 rounds. The window came 613 s after the clock was set.

**Cause.** Timeouts grew with each round, without bound, and each of the two dead leaders cost a whole one.

**Fix.** They stop growing at 30 s. Skipping leaders that look dead in every turn would not have helped against one that sends pulses and no proposal.

**Tests.** `TestADeadLeaderCostsLittleHoweverManyRoundsHaveFailed`.

**Cost.** Agreement now needs a proposal to arrive within 22 s. Parcels may take longer, since their fetching goes on from round to round.
