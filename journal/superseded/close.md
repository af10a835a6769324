# Building the batch at the close, or as verdicts arrive

## The problem

The number that matters most is the worst time from a close to its publication. Across continents, five
one-way trips take about 0.45 s on the test matrix. Whatever the tally takes is added to that, since no
operator may vote before it has computed the window.

A batch cannot simply be appended to as verdicts arrive. Which requests are in it, and which validators
each entry names, depends on the cut, and nobody knows the cut until the proposal.

## Options

1. **At the close.** Count the cut's lanes, then build, hash and compress every entry.
2. **Rehearse, and keep the bundles.** Run the same pure function before the close, on the lanes as they
   stand. At the close count again, and rebuild only the bundles whose entries differ. Entries are in
   order of arrival so that the front of the batch stays put.
3. **Rehearse, and keep the count too.** If every link that the rehearsal read is behind the cut's tips,
   read only the links since. Otherwise start again, as in 2.

A fourth, updating a tree at each verdict, was not built. Every entry would be rebuilt up to three times,
as its fifth, sixth and seventh yes came, and a second implementation of the tally would have to agree
with the first to the bit. In 2 and 3 there is one function, and a cache that cannot change its result.

Option 1 is the same code with an empty cache. Option 2 is the tag `baseline`.

## Numbers

`go test ./internal/protocol/tally -run '^$' -bench Close -benchtime 3x -count 3`, on an idle 4-core machine. One
operator is down and one is a sixth of a period behind, so the last sixth of the entries keeps moving.

| Entries | 1: at the close | 3: rehearsed |
|---|---|---|
| 250,000 | 123, 109, 108 ms | 40, 38, 35 ms |
| 2,500,000 | 1,343, 1,141, 1,100 ms | 295, 303, 320 ms |

`scenarios/headline.toml` on seven 4-core machines, where the tally competes with a burst of validation:

| | Proposal to prevote, at one operator | Close to publication |
|---|---|---|
| 2, five batches | 0.63, 0.83, 0.73 s in the three that we read | 1.33, 1.67, 2.12, 1.37, 1.68 s |
| 3, with other changes since | 0.11 and 0.17 s in the two that we read | 0.66 to 0.80 s in 14 batches |

## Wrong guesses

We expected hashing and compression to be nearly all of the cost, since the format trial had put them at
0.21 s. So option 2 was built first, and it missed the 2 s target in one batch of five. The profile had
0.45 s of CPU in *counting*, and little in bundles: 3.5 million verdicts in two batches' lanes, each a
random write into freshly allocated memory, on one core. With one operator down it is worse, because
no entry has all seven validators and so every entry of the last batch is carried.

The benchmark hides this: it has one batch's lanes, and its memory is warm. The cluster found it.

## What is left

At 2,500,000 entries about half of the time is the tally and half is syncing 260 MB of entries and
outcomes. Staging those during the rehearsal would need the same "only what changed" on disk. It was not
tried, as the target was met by a factor of three.

A liar can defeat the kept count, by showing an operator a fork that the cut will not have. That costs
the operator option 2's time, and nothing else.
