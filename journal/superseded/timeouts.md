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

## Leaving a failed round at once

The numbers above still left 3.4 to 3.9 s under liars, against a target of 2. Runs on real machines gave one bad close each,
too few to tune by, so `BenchmarkClose` in the simulator now plays ten kinds of liar on the headline's map. It gave the same
3.4 to 4.1 s, which is why we trusted it. Reading its traces showed four costs, of which the timeout was only one:

1. A failed round was finished in full: a wait for the last prevotes, a trip of nil precommits, a wait for the last of those.
2. An equivocator shows its votes to some only. Those who could have locked or decided learned it from the next heartbeat, up to 0.5 s later.
3. The wait for a proposal that never comes was as long as that for the data behind one that has come.
4. A fetch waited 100 ms for the data to arrive unasked.

Nothing in Tendermint's safety depends on when a round is left, and the Spin model already lets any timer fire at any time. So the
first f rounds are now *hasty*: an operator gives up as soon as no value can reach a quorum, and starts the next round on its own nil
precommit. It passes on the quorum behind each lock and each decision.

Worst of 100 or 200 simulated closes, in seconds. The last column is what was kept.

| | Before | Hasty and passed on: 450, 750 ms | 400, 550 ms | 400, 600 ms, and a 25 ms grace |
|---|---|---|---|---|
| No liar | 0.56 | 0.57 | 0.57 | 0.57 |
| One stalls | 1.28 | 1.11 | 1.05 | 1.06 |
| One equivocates and forks | 1.74 | 1.87 | 1.50 | 1.59 |
| One withholds | 2.05 | 1.65 | 1.80 | 1.75 |
| Two stall | 2.55 | 1.69 | 1.62 | 1.62 |
| Two pick cuts | 2.82 | 2.16 | 1.73 | 1.84 |
| Two equivocate and fork | 3.69 | 1.58 | 1.65 | 1.46 |
| Two equivocate and stall | 4.14 | 2.20 | 1.74 | 2.02 |
| Two equivocate and withhold | 3.36 | 2.52 | 2.24 | 2.37 |

The two times are for a proposal and for its data. 550 ms looks best here, but the simulator's tally is free and a real one is not.

A hasty round waits 600 ms from its start for prevotes, however soon five that differ have come. Without that, two quick liars who
vote nil would end an honest leader's round before the farthest honest vote arrived.

Not built:

- **Proposals for later rounds, sent ahead.** It saves one trip for each failed round, but a leader that has proposed cannot then
  propose a value that was locked meanwhile, and three such proposals would look like f+1 operators in a later round.
- **A leader that stays until it fails.** It makes a bad close rare and leaves the worst as it is, and who led is not agreed.
- **Repair passes every 25 ms.** The worst case did not move, and each pass walks the lanes.

These are the lab's liars. Two that share a large fork with exactly three honest operators can still make the other two fetch it.
