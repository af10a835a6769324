# Review of the versioned rules

A second reader, who wrote none of it, checked [the version of the rules](../decisions/versioned-rules.md), [grants in the window](../decisions/grants-in-the-window.md)
and [mending until expiry](../decisions/mending-until-expiry.md), and then the tests and judges that changed with them. No way to a forged entry, an escaped revocation or two heads was found.

## Found

| What | Now |
|---|---|
| An operator that was rebuilt after the upgrade said `expired` for a revocation from before it | Fixed: it says `tryLater`. `TestARebuiltOperatorCallsNoRevocationFromBeforeTheUpgradeExpired`, and seen on real processes |
| The first operator to upgrade missed a key change that five of the earlier release confirmed. As slices resumed, it told the new key that it was not the account's, in 2 of 5,599 calls | The review of accounts found that too, and fixed it. It did not show in the later runs |
| The drill of a locked slice locked an empty one. It passed with old yeses counting for nothing | It waits for a slice with a seal, and wants its entry. It fails with that fault |
| `switchOver` passed while all four operators set their index aside as damaged, since they fetch it again | It fails for that. It also wants the releases to refuse each other, which it had not looked at |
| The lab's judge let an order be entered again in any batch | It works out the order's end from when it saw the windows, and has a test |
| No test had the checker's bound on late entries, the second look at the log before a final rejection, or status 3 of `revoke submit` | Each has one. The code was right |
| No drill cut the power of a busy release with slices | One does, and cuts the first starts of the new release too |

## Read, and found sound

| Attack | Why it fails |
|---|---|
| A door names earlier entries for an order that has none | Each endorser compares them with its own index. An unproven or expired order is not even looked up |
| A late entry of a request whose revocation the index has dropped | The newest window's lists are read, and no window is served without them. In the open batch, `apply` looks |
| A late entry just after expiry, from endorsers that have not seen the close | None examines a parcel before it has published the window before its batch |
| An operator that has leapt calls an order short, with its late entry in the gap | I wrote a fix, and its test showed it to be needless: no record before the gap's end is read until the gap is filled |
| False, partial or reordered grants | Each link hashes the count and the chain before it, and a page must begin at a multiple of 256 |
| A leader proposes version 0, or a later one | The first gets no fresh vote and can never follow version 1. The second does not parse. Yeses count only under their own |
| A liar's full turn drops a step that waits in others' turns too | A pool drops only what is unwanted, and never for length |
| Two liars, or a split of four and three, in the day's report | Liars move the lower median only as far as honest witnesses were down, as before. A split is blamed on the three |

The replaced tests of rejections, shared checks, entries that are not held, the status page and the browser's period were read against the old ones. Each asks as much, apart from the answers that were meant to change.

## On real processes

Seven operators, founded by `dae14858` or `3e43c57d`, at periods of 5 to 8 s.

| Run | Result |
|---|---|
| Five runs of about two minutes, with native and ACME clients and some 70 rules checked on the record. Five operators upgrade one by one and are killed as they start. Two follow seven batches later, with kept, old or empty disks, and leap over the change of rules. Three runs have an amendment across it, and the mirrors stay old | The first run showed the wrong answer about a new key. In the second, an isolated `3e43c57d` called an order `processing` that had no entry. The third was clean. The last two, with 188 key changes, broke one rule: the two late operators said `tryLater` for old revocations, as they now must |
| A history of accounts, orders and revocations, compared before and after. Two upgrade late, with their own or empty disks | Only the statuses of old revocations changed wrongly |
| 43 short entries under the two releases, half of them revoked, then an outage of nine periods and the upgrade | The 21 others were mended ten batches after their first, past the index's horizon. No revoked one was |
| Both releases side by side, and workers of each with a core of the other | They refuse each other, and the new one says why. The old program refuses the upgraded directory |
| Both old releases' `request`, `renew`, `revoke`, `stolen`, `verify`, `audit`, `amend` and mirror, against new operators | All work |

The simulator passed 60 new seeds with outages, amendments and revocations. The drill of accounts failed, as it should, with unsigned deactivations left out of the import.

## Left

All have since been settled.

| Lead | Now |
|---|---|
| A head past the horizon is kept, but not fetched. An operator that leaps lacks the head which makes an old order complete, and its peers endorse no other entry | Harmless. It gives the certificate by the signatures in the public log, and never calls the entry short: `TestADoorThatIsRebuiltPastTheHorizonGivesACertificateFromTheLog` |
| The checker's `P4/no-reason` would flag a rejection by two noes with a seat empty, which is a right answer | Fixed: it counts the members, and not the seats. With seven it still wants three. `TestTwoNoesRejectOnlyWithASeatEmpty` |
| A rebuilt operator says `expired` for a revocation if the upgrade fell in the first batch with slices | [Fixed](../bugs/upgrades/an-old-revocation-was-expired.md) |
| So do all after an upgrade from `3e43c57d`, for those past its horizon, and one that leapt under `dae14858` over a batch with revocations and no entries | [The answer is true](../bugs/upgrades/an-old-revocation-was-expired.md) |
| The rig of seven kills processes, and cannot drop unsynced writes | A limit of that rig, and no fault. The drills cut the power across the upgrade, with four operators |

Not tried: liars on real processes across the upgrade, an unusual RSA key outside the unit tests, the shared checks under real overload, and the cost of saving the day's report every 3 s.
