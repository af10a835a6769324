# What liars could do with the lists of held requests

**Found by** the review of the upgrade, before it was released. No test had a lying peer there. Each test below failed before its fix.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| Two liars and an evicted operator made any request "held". One that had long expired was checked and passed, with no ration | Those that the last amendment removed counted among the three. They can be reached for one batch after they leave | Only members in force are asked | `TestOneThatHasLeftMakesNoRequestHeld` |
| An operator stored, checked and packed a request with a liar's proof. For an ACME revocation it then refused every honest door's copy | An ID does not cover the proof | The proof is verified before the copy is taken. The desk verifies its own copy, and does not compare bytes, since a liar can encode a good proof anew | `TestALiarCannotSpoilAProof` |
| Memory grew without end: 44 MiB in three minutes with lists of 5,000, and a list may have three million | While an honest holder is down the liar is asked again, and its lists added up | A list is taken back before the next | `TestALiarsListsDoNotAddUp` |

**Cost.** One signature check for each request that an operator had never seen.
