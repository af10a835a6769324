# What ordering accounts cost

**Problem.** Putting key changes in the log was meant to leave the product smaller. The Go files of this module that `lantern` links went from 112,920 lines at `dae14858` to 115,305 at `a415d018`.
A search for what was left over removed 151. **The goal was missed, by about 2,200 lines.**

## The count

These are the lines of each step's commits, without tests. The estimates come from the design review and the triage of known bugs.

| Step | Added | Deleted | Net | Expected |
|---|---|---|---|---|
| [A version of the rules](versioned-rules.md), and releases that refuse each other | 224 | 84 | +140 | −100 |
| [Endings in slices](endings-in-slices.md) | 1,523 | 96 | +1,427 | +850 |
| [Accounts from the log](accounts-from-the-log.md), the import and the gate | 1,658 | 2,335 | −677 | −2,900 |
| [Revocation ends no order](revocation-ends-no-order.md) | 252 | 492 | −240 | −700, with the next |
| [A restored door knows](a-restored-door-knows.md) | 881 | 577 | +304 | |
| [Grants in the window](grants-in-the-window.md) | 423 | 210 | +213 | about +100 |
| [Mending until expiry](mending-until-expiry.md), and an RSA key's usual form | 232 | 115 | +117 | +200 |
| [Answers that do not guess](answers-that-do-not-guess.md) | 472 | 268 | +204 | +300 |
| Fixes from testing those steps | 271 | 43 | +228 | none |
| Other bugs: the status page, tools, health, checks and mirrors | 1,002 | 333 | +669 | none |
| All | 6,938 | 4,553 | +2,385 | about −2,250 |

Backing, rivals, claims, hearings, votes and reminders are all gone.

## Why it grew

1. **The estimate was for another design.** The review put registrations and contacts in slices too, and so deleted the account machine, its runner and most of its store. We kept those out of the log, to spare each new owner a slice, and did not redo the sum.
   They still need a quorum, a feed, budgets and a store: about 1,900 lines. That is most of the accounts' miss.
2. **The estimate also deleted stored stamps,** by taking an order's key and end from the log. The design kept stamps, so searches and surveys stay, and finding an old disk is a new protocol of about 490 lines.
3. **Old data was thought small.** The import of old endings took about 480 lines, because operators' records can differ. Signed contacts took 230.
4. **A table that lasts for ever needs its own store, gap and room.** The slices' existing machinery prunes by batch.
5. **About 900 lines fix bugs that no estimate had.**

The review's largest saving, 6,700 lines, was to stop upgrading directly from formats 1 and 2. Every release's data must still open, so it was never available.

## What went

`deadcode` finds 19 functions, all of them public API or used by tests and the lab. A search for repeats of five lines in the new code showed no logic that is written twice.

The rule for a hand-written shortcut was that it must save 2% of an order's CPU. That is about 200 of 10,000 µs, at all seven operators together, with 13 calls to the door.
Times are microbenchmarks on one core of a busy machine, three runs each. The figures for an order are arithmetic, and no cluster was timed.

| Change | Lines | Why no answer changes | Cost |
|---|---|---|---|
| `encoding/json` writes orders, authorizations and challenges ([the old encoder](../experiments/hand-written-json.patch)) | −76 | Both gave the same bytes for 39,936 objects | An order's object 2.8 → 7.0 µs, or 17 → 96 with 100 names; an authorization's 2.0 → 10; a challenge's 0.6 → 2.0. About 60 µs an order |
| `golang-lru` replaces `base/recent` ([the old map](../experiments/two-generation-cache.patch)) | −33 | Each cache keeps what it was sure to before | With the two large ones full: 1.9 → 3.1 µs an order, 19 → 31 MB, and 9 → 38 ms of each collection. About 100 µs an order |
| One function reads a key change's inner JWS, and `crypto/x509` puts an RSA key in its one form | −30 | The same calls pass. One with a wrong inner URL and another fault is now told of the URL first | 0.1 → 6 µs for each new RSA account at each operator |
| One mark for an order's unsent request | −8 | The second was for going back to `3e43c57d`. It is still read | |
| Four fields that nothing read | −4 | | |

The second is the closest call: it gives up about 1% of the CPU for 33 lines. Try its patch first if the collector is the limit.

## What stays

| Candidate | Lines | Why |
|---|---|---|
| `jws/p256` | 108 | A check takes 51 µs, against 98. That is about 450 µs for an order by a P-256 account |
| `jws/plain.go` | 60 | Parsing takes 3.6 µs, against 19, and an order has 19 of them: about 290 µs |
| The accounts' cache | 50 | With `golang-lru` it was 50 lines too. It needs its own lock, so that a slow reader cannot add an old record |
| The account machine's rounds, budgets, feed and outbox | 920 | Registrations are stored at five, and anyone can make them up. The signer and the endings' feed are gone |
| bbolt's guards | 360 | After a move to Pebble the converter would need them, to read a damaged old file |
| Searches and surveys | 430 | An order that is endorsed and has no entry is in no log, and a door that loses its disk can still give a second stamp |
| The key changes in an order's proof | about 50 | The log has them too, but stored parcels and unsent requests have this form |
| `gates.go` | 59 | An ending voids the yeses of finalizes that are under way, so those go first. It also keeps two orders from replacing one certificate |
| `packed.go`, `warrant.go`, `held.go` | 290 | Large revocations, revocation by authorizations, and held polls. None was about accounts |
| `released.go`, the anteroom, `upgrade`, `archive`, `pledge`, `tally` and `lane` | 6,400 | They read earlier releases' data, or settle what those acknowledged. The archive still waits after a 404 that is not another archive's own, which is one condition |
| Two ways to fill a gap | 184 | Records and grants share one. Endings have another chain, store and end, and a common loop would save about 20 lines |

## What would make it smaller

| Step | Lines, by estimate | What it takes |
|---|---|---|
| Upgrade from formats 1 and 2 only through a named release | −6,700 | A decision to end direct upgrades |
| Drop the import of old endings in the same way | −500 | The same, one release later |
| Put registrations and contacts in slices | −1,000 | Each new owner waits for a slice, and junk accounts enter the log for ever |

**A wrong guess.** We expected the growth to be leftovers. Each step had already deleted what it replaced.
