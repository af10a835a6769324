# Measuring the line and the workers

[Later runs](../superseded/measuring-the-entrance.md) have replaced most of these figures. These are the runs behind them, all of 8163ed6 or of the release, and what went wrong on the way.

| Run | Seed | Changed from the scenario | Machines for owners |
|---|---|---|---|
| `acme-hour`, this code and the release, in turn on the same machines | 3 | | 6 |
| `acme-reissue`, four workers | 11 | `load.sizes=[168000]`, `load.batches=4` | 8 |
| `mass-reissue`, four workers | 12 | `load.batches=4` | 8 |
| `worker-faults` | 13 | `load.sizes=[120000]`, `load.batches=4`, `load.stop_after="75s"`; and operator 1's third worker cut off for 30 s in batch 1 | 8 |
| `acme-reissue`: one worker, none, the release; side by side | 14 | `load.sizes=[120000]`, `load.batches=2`, `load.stop_after="70s"` | 5 each |
| `mass-reissue`, likewise | 15 | `load.sizes=[480000]`, `load.batches=2` | 5 each |
| `clean-http` and `clean-acme`, in turn | 71 | two batches of 12 s, of 40,000 and 12,000 | the same one |
| `hard-day`, in turn | 71 | `--scale 0.05`, one batch of 60 s, `load.stop_after="68s"`, only the name servers' brownout | the same one |

The rates offered were chosen from earlier runs, to be just under what could be held. They are rates that were held, and not proven limits. None was held for the ten minutes that the target asks.

## `acme-hour`, three times

| Build | Good requests lost | Cause |
|---|---|---|
| 9fe078c | 54,850 | Waiting clients outnumbered the files, and their connections were cut. That led to late answers |
| 27f9057 | 16,812 | Most got no answer, and the one that we read was a dial that failed. Three owners' machines had 16,384 ports each, too few for the busiest door's clients. Real certbot said so too |
| 8163ed6, six owners' machines | 24,842 | Cut connections and time-outs at polls, and 503s for new orders. So ports were not the whole cause. This one is not diagnosed |

## What one machine had hidden

- [Running out of files](open-files.md) ended operators.
- The order cache was too small for the orders under way. With two workers, ACME batches fell from 88,497 to 25,860.
- [ACME past its limit](../superseded/acme-past-its-limit.md) does not hold its rate.

Transparent huge pages made no difference to the core. With four workers and 20,000 native requests offered a second, an earlier build had batches of 998,140 and 708,079,
published within 1.76 s, with one signature 7.4 s late. So the limit is probably between 11,200 and 16,000.

## The price of a sixth pass

We saw only at the end, in the runs in turn, what [a validator to spare](acme-spare.md) costs when one operator is down and one is slow: the median order takes 21.3 s
in place of 2.1, and 92% are on time in place of 99%. The release says `valid` at five passes, and loses acknowledged orders if one of the five then dies.
We kept the wait, since a broken receipt is worse than a late one. A bound on the wait for a whole order, and not for each name, might have most of both.

## A bound that the line broke

`ci/hard-day-native` allowed no good request to be told to come back. With the line, 5 to 19 of 900 are, in every run, and keep their places. None waits for over 1.6 s.
They are the last of bulk calls, which are answered soon after their first receipt. Why they lack a turn by then is not proven; the floor of a 10 s period is small.

Holding calls longer passed the old bound in four runs of five, which is no fix. Our first new bound, on the time to a receipt, was weaker than we claimed:
a second reader made the door refuse one call in five, and it passed, since the client goes straight to the next door. The scenario now allows nobody to be
turned away, and 3% to wait in line. That last is a relaxation, and something that got worse.

## A span that was too short

`ci/overload` wants batches nine tenths full, and failed four runs of six, with 835 to 883 entries of 900. At its period of 4 s the names settled were counted over one
second, which is less than its scouts and then the others take, so room hardly grew. A larger floor and a span of at least 2 s each gave 960 or more in five runs of five.
We took the span, since a floor promises work that nothing has shown to be possible. A second reader had it capped at half a period, so that it cannot outlast a receipt. Periods of 8 s and more are unchanged.

## Two seeds that failed

Of 100,426 new seeds of `sim --amend`, 1050160 and 1057474 failed `P1 age`. We first guessed that the simulator's fault was impossible. The fault was the product's:
see [a yes that is said again](../superseded/a-yes-said-again.md).

## An acknowledgement with no receipt

`ci/different-fives` passed twice, and then failed `P4/bad-receipt` for one order of 863: its own door showed it as finalized, with no receipt. No good request was left without a certificate.
The order was of batch 5, around the power cut at operator 6 and the kill of operator 7. [Intermittent failures](intermittent-failures.md) has the cause and the fix, and also why `ci/overload` still failed.
