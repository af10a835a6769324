# How long to wait for a leader

## The problem

With an honest leader a close takes 0.6 to 0.8 s across continents. With a lying one the worst of 14 took 3.4 s, and
most of that was waiting. The timeouts had been chosen before anything ran: 1.5 s for a proposal and 0.5 s for the last
votes, times r+1 in round r. No drill had two liars lead one after the other, where that growth costs most.

Tendermint needs timeouts to grow only in the end. Until f+1 rounds have failed, faulty leaders explain it all, and a
longer wait only rewards them.

## Options

| | A proposal's time in rounds 0 to 4, in seconds |
|---|---|
| A: as before (6e8be1c) | 1.5, 3, 4.5, 6, 7.5 |
| B: one short round | 0.75, 1.5, 3, 4.5, 6 |
| C: f+1 short rounds (kept) | 0.75, 0.75, 0.75, 1.5, 3 |

Votes have a third as long. B is C's `Timeout` without the `- p.Faults()`.

Timeouts from measured round trips were not built. They would gain on one machine and nothing on the real map, and liars get a say in the measure.

## Numbers

The worst of ten closes, in seconds, with `headline.toml`'s round trips and 300 requests a batch. Each of three idle
4-core machines ran A, B and C side by side. The liars are the two best-connected operators, and report early so that they get to lead.

| | A | B | C |
|---|---|---|---|
| Two liars equivocate and withhold | 6.9, 5.8, 5.9 | 4.3, 3.7, 3.8 | 3.3, 2.9, 3.0 |
| Two equivocate and stall | 3.2, 3.6, 6.8 | 4.1, 4.2, 4.5 | 3.0, 3.1, 3.2 |
| Two stall | 2.4, 2.4, 2.6 | 3.3, 3.4, 3.3 | 2.8, 2.7, 3.4 |
| One liar, as in `headline-lying-leader` | 2.4, 2.3, 2.9 | 2.1, 1.9, 2.4 | 2.2, 2.0, 2.4 |
| The leader freezes as it proposes | 2.4, 2.3, 2.4 | 1.6, 1.6, 1.7 | 1.6, 1.6, 1.6 |
| One down, and no liar | 0.67, 0.65, 0.68 | 0.63, 0.64, 0.65 | 0.66, 0.66, 0.67 |
| **Worst of all** | **6.9** | **4.5** | **3.4** |

C has a price. When a liar shows its data to the leader alone, the others must fetch it, which can take longer than 0.75 s, and an honest
leader's round is lost. In the first row the *median* close went from 1.3 or 1.4 s to between 1.4 and 2.1 s.

## At full size

`traitor.toml` on seven machines, with 250,000 a batch, has one close at which two liars equivocate and fork their lanes. One run each:

| | That close |
|---|---|
| A, at 2ae6b12 | 4.1 s or less |
| C | 5.7 s |
| C, and a leader passes over an operator that it has caught lying (kept) | 3.9 s |

So at first C looked worse. Rounds 0 and 1 had failed by 2.8 s. The leader of round 2 then put both liars' reports in its cut, and three
operators took 2.2 s to fetch the forks that those named. With 300 requests a batch, forks cost nothing. By a later round a leader has all
seven reports, and often evidence, so it now prefers the others. Three single runs do not show that C is better than A here, only that it is no worse.

## What we got wrong

B was built first, and made the stalling liars' worst case worse. They send at nine tenths of the timeout. A tenth of
1.5 s covers the trip, so under A their rounds succeeded, late. A tenth of 0.75 s does not, so under B both liars' rounds
failed. The drill had been measuring a liar that was kinder than it could be. The first row was added to show what A really allowed.
