# A mirror called entries that it lacked "pruned"

**Seen.** A source served an expired batch's outline and failed on its entries. The mirror answered 410, so `export` and `audit` passed over the hole.

**Cause.** The store had one state for "only the outline is here", whatever the reason.

| Option | Against it |
|---|---|
| 503 whenever the retention setting wants the entries | A new mirror of a log that everyone has pruned could never be exported, and `watch` would wait for nothing |
| 503 while any source claims them | One lying operator could keep every mirror stale, and every export failing, for good |
| Claim them in the tip too | Two mirrors that both lack a batch would keep each other's claim alive |
| **503 while three operators claim them, or any source that the keeper named** | Chosen. Two liars cannot reach three, and a keeper can drop a named source |

**Fix.** The follower leaves an empty file in `incoming/` for such a batch, so that an export's snapshot knows too, and reviews it as the sources' tips change.
The audit no longer lets a tip's word excuse a 503.

**Limit.** If only one or two operators keep old entries, and keep failing to serve them, a mirror of the operators still says 410. That cannot be told from a lie. Name them with `--source`.

**Tests.** `TestEntriesThatKeepFailingAreMissingUntilNoSourceHasThem` failed with 410, an export that succeeded and an audit that said `ok`. `TestTwoOperatorsCannotMakePrunedEntriesMissing` holds the other side.

## A mirror of a mirror still called them pruned

**Found by** [a review](../../reviews/review-of-the-readers-fixes.md). The first mirror's tip did not claim what it awaited, so the second saw no claim, and answered 410.

| Option | Against it |
|---|---|
| Take a named source's 503 for a claim | Two mirrors that follow each other would wait for good. Not built |
| One distance for the whole tip | While one batch's false claim died out, it would take a true one with it. Not built |
| **The tip lists what is `awaited`, with the hops from a real claim** | Chosen. In a loop the hops rise at each review, and the wait ends at a bound |

Only a named source's `awaited` counts, so the operators' threshold of three is as it was. The field is absent while nothing is awaited, and earlier readers ignore it.
The hops are kept in memory. After a restart each mark counts as one hop, until the sources are heard.

**Limit.** A mirror whose source is of an earlier release says 410.

**Tests.** `TestAMirrorOfAMirrorAwaitsWhatThatOneAwaits` failed with 410. `TestTwoMirrorsDoNotKeepEachOtherWaiting` has the loop, and `TestARestartedMirrorSaysWhatItAwaitsAtOnce` the restart.

## The ninth mirror of a chain

The bound was eight, since a loop gained one hop at each review, and those were a minute apart.

**Fix.** A named source's new `awaited` is reviewed at once, so a loop counts ten times a second, and the bound is 64. The loop's test still takes 10 s. With the bound raised alone it took 37 s, which at an hourly period would be half an hour of 503.

**Test.** `TestTheNinthMirrorOfAChainAwaitsToo` failed with 410.

**Limit.** This moves the bound, and does not remove it, as a test showed. Hops alone cannot tell a long chain from a loop. A list of the mirrors on the way could, but mirrors have no names. A mirror of `3e43c57d` still stops at eight, and a loop through one still ends there.

## Two claims cannot be believed

Two honest operators that keep a batch and fail to serve it send a mirror the same bytes as two liars that claim a batch which nobody has. So one answer must do for both.
A threshold of one was coded. It cured the case of two operators that fail to serve entries, and failed `TestTwoOperatorsCannotMakePrunedEntriesMissing`: liars could stop every export. It was not kept.

## Fixed, by not guessing

A mirror now says "pruned" only by its own setting, and otherwise "not held". The marks, the hops and the tests above are gone: [the decision](../../decisions/answers-that-do-not-guess.md) has their successors.
