# Answers that do not guess

Four answers gave a guess as a fact. In each, two different worlds send the same bytes, so earlier attempts to guess better only moved the wrong answer. Each now says what is known.

## A door's rejection

One honest no and two lies reject a request at one door. The liars then say yes at another, which has it issued (`TestOneDoorsRejectionDoesNotBindAnother`).

| Option | Against it |
|---|---|
| Believe three doors | The liars say no at all three |
| Wait for five noes, or for expiry | Owners of broken sites get no answer for hours |
| A new state, `refused` | A program that follows the released manual would not know it, and would wait |
| **`rejected`, with `so_far` until the request expires** | Chosen. The manual already said "this front door has given it up" |

The client calls it final only if three doors do, and otherwise gives the time of expiry. A door that says it is final reads its log again afterwards, since the last batch may have closed in between.
The owner's commands keep such a request in `keys/`, so `watch` knows its certificate and `stolen` follows it. A site that keeps failing adds one at each run, so they are removed once no certificate of theirs could be live.

With a seat empty, two final noes leave no quorum. "Rejected so far" is true even if both lie, so the door says it once all have answered. It does not count against the owner's standing, and the client tries a new request, as for any failure with under three noes.
A revocation with no challenge still gets "try later" there. The lab's judge and the checker have the same rules as before.

## A problem's type

Two liars and one honest no look like two honest noes and one liar. RFC 8555 has `compound` for this. Its subproblems have each type, the commonest first.

## Entries that a mirror lacks

Two operators that fail to serve a batch look like two that lie about having it. Counting claims, and hops between mirrors, only chose where to be wrong.

| Option for entries that no source has served | Against it |
|---|---|
| 503 | Two liars stop every export |
| 404 | The manual tells readers to wait for it |
| **410, with the text `not held` and a count in the tip** | Chosen. "Ask a source that keeps more" is still the right step |

"Pruned" now comes only from the store's own setting, which is saved so that an export's snapshot knows it. An export warns of what is not held, and goes on.
An audit reports it, and says `stale` only if a reference really serves the newest such batch, which no lie can feign. Claims are still counted for one thing: an operator's health says that it is copying while any source claims what it lacks.

**Cost.** An export no longer fails while three sources claim a batch that the mirror lacks. A `watch` on that mirror alone skips the batch at once, with a warning, and tries it again each period.

**Tests.** `TestAnExportAndAnAuditTellEntriesThatAreNotHeldFromPrunedOnes`, `TestNoCountOfClaimsHasEntriesCalledPrunedOrStopsAnExport` and `TestAMirrorOfAMirrorGetsWhatThatOneDidNotHold` replace eight about marks and hops.

## The proxy's redirect

A redirect to the address of `--to` may mean the web server or the visitor's machine. [The owner says which](../bugs/owners/proxy-passed-on-a-private-port.md).
