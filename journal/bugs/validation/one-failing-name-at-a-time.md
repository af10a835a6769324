# A host learned of its failing names one run at a time

**Found by** an independent test: of 24 names on one certificate, four had left. It took three or four failed runs to learn of them, and each run waits for a close.

**Cause.** An operator ended a request's checks at its first final no, and a verdict has room for one name.

**Options.**

| | Why not |
|---|---|
| The client looks at each name itself | Its view is not the operators'. Split DNS, or no route to its own address, blames good names |
| The client sends the request again without the blamed names, until it passes | The last try is issued: a certificate that nobody asked for, every four hours |
| An ACME order that is never finalized | An ACME client in `lantern`, and another account than CAA records name |
| Check every name, even if the first fails | A forgotten client would cost a hundred times as much |
| **The no waits for the names that are already under way** | Chosen. No check is started that was not before |

**Fix.** The wait is at most two seconds, and only while a queued name has had no attempt. The verdict has the other names as a bitmap at the start of its detail, so lanes and stored outcomes keep their form.
The API spells them out. `RejectedError.Failed` and `renew --json`'s `failed_names` have those that three operators blame, so two liars cannot have a host drop a customer.

**Test.** `TestANoBlamesEveryNameThatFails`, `TestARejectionListsTheNamesThatEnoughOperatorsBlame`.

**Limits.** If the first name fails, no other is checked, and a slow name is not waited for. The error says which holds. The good names are not renewed by themselves: a passing fault would then take a customer off the certificate.
