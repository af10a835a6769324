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
