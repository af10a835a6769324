# The client's and the owner's tests, in slices

Tests that are not listed run as they did, with their stand-in consortium now in format 3.

| Test | Now | Why |
|---|---|---|
| Holds and receipts in `request` | `TestSubmitPassesBadDoors` has four, repeated and forged signatures, and another head, entry or validators. `TestAnOlderEntryAcknowledgesNoRenewal` has the batch, and `FuzzAnswer` the parser | The receipt is a signed slice |
| "It stays at one door", for 80 s | One door for 10 s, and three for ten minutes, in at most 20 calls | A liar's line must cost seconds |
| `TestASlowSiteIsAwaitedAtOneDoor` | `TestASlowSiteIsAwaitedAtFewDoors`: one door for 4 s, and three for 35 s, with six calls each at most | The same |
| Doors that never give a turn, fall silent, drip, or time their answers | Bounds of 25, 10, 30 and 10 s, which were 300, 25, 600 and 85. The drip is one a second | |
| "Lapsed, and two liars refuse it for good" | The honest doors say `expired` | Nothing lapses |
| "Never submitted" took five calls | Seven | One door alone may be checking it: `TestWaitFindsTheOneDoorThatIsChecking` |
| `TestResume`, "not, if it is doomed" | "Not with --new" | A rejection no longer waits for the close |
| "A receipt that the policy file cannot check" | "A receipt of an earlier release", and `TestAReceiptThatTheLogDoesNotBearOut` | |
| The owner's simulated days | They wait an eighth of a day more, not a tenth. A certificate is due at 3/7 to 4/7 of 15 periods, and its age counts from the close | In format 3 it is valid from its batch's opening, one period more than 14 |
| "The standalone form, for the first day" | Runs on a log of format 2 | In format 3 no browser takes that form |
| "By a Go server that is running" | Lets 5 s pass for the server's next look | The failing renewal used to take an hour |
| The owner's search for a negated key, and its two drills | `TestAListedKeyTakesItsNegatedPointAlong` | The operators list both points |
| `TestRenewMany` | A period of an hour. It is killed while its site holds an operator's check | It failed on a slow machine, where 200 sites straddled a close of 6 s. There is no wait after a receipt to kill it in |
| `TestRequestCommand` | A period of an hour, and interrupted in the same way. `TestAfterARevocation` rebuilds from the mirror. `TestRequestWhereThePolicyIsNotInstant` waits for a close | |
| The key of a dropped request | The request is killed during its check, and a copy of the site sees it through | As for `TestRenewMany` |
| `TestFromOrderToPage` | Serves what `lantern install` and `renew` make of certbot's files. The profile has two listed keys | certbot gets the standalone form. A key is listed with its negation |
| `TestStockRenewalKeepsTheSiteUp` | The site that serves certbot's own files never loads. Its window, and so its day, is half as long | The same |
| `TestANoticeOutlivesAnEviction`, `TestMassRevocationRunbook`, "by account" | They wait for windows and for the notice's file, where they slept | A slow machine |
