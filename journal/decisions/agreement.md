# Our own agreement core against CometBFT

## The problem

Each close needs one decision among seven operators. `internal/protocol/agree` is our own Tendermint, and every line
of it is ours to get wrong. CometBFT v0.38.27 runs the same algorithm, with years of use behind it.

## Method

[experiments/cometbft](../experiments/cometbft) puts both behind one interface, `rig.Core`. Seven processes on one
machine sync to ext4, and talk through relays with the round trips of `scenarios/headline.toml`, 90 to 300 ms.
At a close each syncs and sends a report. The leader proposes five, and a node takes 100 ms to evaluate that cut
before it votes. The clock stops when five nodes have decided and have the window. Signatures are one trip more.

    go build -o bin/ ./... && bin/compare -node bin/ours -shift 0    # or bin/comet; shifts 0, 2 and 4

CometBFT runs in the node's process, with a block for each batch. It was given:

- no empty blocks, no commit timeout, and a constant application hash, so that a close is one block;
- a local transaction that starts its timers at five reports, as ours start;
- a gossip sleep of 2 ms and a flush after 1 ms, in place of 100 ms each;
- our timeouts for the proposal and the prevotes, and only 50 ms for the precommits;
- an immediate dial at a start, and no RPC, indexer, peer exchange or mempool gossip.

The cores ran alternately, three whole runs each, at load averages of 60 to 125 on 32 cores. Every close is in
[results.tsv](../experiments/cometbft/results.tsv). Cells are seconds: the median and the range.

## Close to decision

| Drill | Closes | Ours | CometBFT |
|---|---|---|---|
| All well | 21 | 0.47 (0.44 to 0.54) | 0.57 (0.47 to 0.88) |
| Leader killed at the close | 6 | 0.80 (0.72 to 0.83) | 2.48 (2.40 to 2.53) |
| Leader silent: frozen, with its connections open | 6 | 2.29 (2.21 to 2.32) | 2.47 (2.42 to 2.53) |
| Leader lying: its cut names data that nobody has | 6 | 2.19 (2.15 to 2.26) | 2.41 (2.36 to 2.51) |
| Three nodes get the data 1 s late | 6 | 1.26 (1.25 to 1.26) | 1.26 (1.25 to 1.28) |
| Three nodes get the data 3 s late | 3 | 3.26 (3.26 to 3.26) | 3.50 (3.27 to 3.51) |

- With all well, ours sends each vote straight to everyone, and its leaders are the five whose reports made the
  last cut. CometBFT's turn also comes to the remote operators. With the same leader, the gap is mostly 0.02 to 0.13 s.
- Ours sees a dead leader's connections end, and does not wait for it. CometBFT waits out the timeout. From its
  rotation it would do so every seventh batch while that operator is down. Against a leader that is silent or lying,
  both wait.
- Late data is nearly a tie, which was not expected. `ProcessProposal` must answer yes or no, but it may block, and
  blocking for up to 1.5 s works. CometBFT's state machine handles no vote meanwhile.

## Coming back

The leader is killed just after its prevote, and started a second later. The old disk is a copy from just before
that close. Times run from the start until it has the decision and may vote; three trials each.

| Disk | The others | Ours | CometBFT | CometBFT signed twice |
|---|---|---|---|---|
| Intact | all up | 0.82 (0.71 to 1.06) | 1.17 (1.17 to 1.19) | 0 of 3 |
| Intact | two down: it is the fifth | 0.93 (0.89 to 1.33) | 1.18 (1.18 to 1.21) | 0 of 3 |
| Old | all up | 0.79 (0.70 to 1.14) | 1.29 (1.27 to 1.31) | 3 of 3 |
| Old | two down: it is the fifth | 0.93 (0.89 to 1.30) | 1.78 (1.78 to 1.80) | 3 of 3 |
| Empty | all up | 0.78 (0.66 to 1.14) | 4.31 (4.28 to 4.33) | 3 of 3 |
| Empty | two down: it is the fifth | 1.28 (0.93 to 1.33) | 4.91 (4.90 to 4.94) | 3 of 3 |

Ours signed twice in none of the 18 trials. Neither core decided two values, and both always got on with five.

CometBFT's signer trusts its own file. From an old or empty disk it signed a second proposal and a second prevote
for the same round. That needs the new cut to differ, which the rig ensures, as a changed report would. As the fifth,
from an empty disk, it also signed a second precommit for the batch before. Its `double_sign_check_height` is no
cure: by its source, it refuses to start if the node's own recent blocks have its signature, which an ordinary
restart also meets and an empty disk does not. It also replays every block after an empty disk, here about 25.
State sync would bound that, and was not tried.

This row compares designs more than cores. Ours is safe here because it votes only once four peers have echoed it
and returned its votes ([recovery.md](recovery.md)). The rig has a small copy of that rule, not `internal/protocol/node`
itself. A signer of our own could bring the rule to CometBFT, and we would then own the subtlest part anyway. Nor is the
rule absolute: a vote that reached only operators now down is forgotten ([model.md](model.md)).

## What each costs

| | Ours | CometBFT |
|---|---|---|
| Outside modules in the rig's node | 7 | 41, of which 25 are not in `lantern` (which has 24) |
| Outside lines of Go compiled into it, less the standard library | 26,000 | 442,000, of which 117,000 are CometBFT's |
| Its stripped binary | 7.7 MB | 25.7 MB |
| Lines that we own: core, and adapter in the rig | 504 and 232 | 0 and 193, with no guard against signing twice |
| CPU-seconds of all nodes in a run | 13.8, 14.0, 12.1 | 64.2, 64.8, 71.1, with the 2 ms polling |
| For an operator | nothing more | a second port and transport, its databases, and a signer's state file |

Parcels, lanes, reports, the tally, signing, and the repair of all those are needed with either.

## Verdict

Ours stays. It is 0.1 s faster with all well and 1.7 s faster when the leader dies, it does not contradict itself
after a restore, and it needs no more modules. Speed alone would not decide: CometBFT's worst close with a faulty
leader, 2.53 s, is well inside the target of 10 s, though a dead operator's turn would miss the headline's 2 s.

CometBFT wins on maturity, which no drill here measures, and on about 540 lines that we would not own. Against that
we have the simulator and the Spin model, and no outside review.

## What failed, and what was left out

- The first run of ours stopped in its first silent-leader drill: the other six decided, and the frozen node had not
  caught up after 40 s. Its disk shows that it never acted again, not even to store its own report, which the rig does
  outside the core. So the process seems not to have resumed, but the cause was not found. The drill then passed 160
  times of 160 (2.21 to 2.36 s). The tables have a fourth run in its place, made last. The stopped run's seven closes with all well
  took 0.45 to 0.55 s.
- The lying leader withholds data. One that sends two proposals was not built for CometBFT.
- Our votes name the window too. CometBFT's name only the block, so a difference between tallies would show a step later.
- The relays add delay, with no loss or congestion.
