# A second replacement is taken at another door

**The answer is true, and stays.** RFC 9773, section 5, says that a server SHOULD check that no other order which is not `invalid` replaces the certificate, and SHOULD refuse one that fails the check.
Its two MUSTs are that such a refusal is 409 `alreadyReplaced`, and that an accepted order shows its `replaces`. Both hold. A 201 does not say that no other order exists.

**No door can refuse it and keep the first try.** Take two clients whose first order is `pending`, `ready` or `valid` at door 1, which then dies. One has all that it wanted from that order. The other was cut off before its next call.
Only door 1 saw the download, so the other six have the same disks in both cases, and get the same new order. To refuse the first client is to refuse the second, which has no certificate.

| Option | Fault |
|---|---|
| Index finalized orders by `replaces` at every endorser | It refuses the client that was cut off between finalize and download |
| Ask the other doors, and refuse if a living one has served the certificate | A round trip for each renewal, a wait for any door that hangs, and one liar can refuse every renewal |

The check protects nothing here, since `replaces` lifts no limit. `TestAClientWhoseDoorDiedRenewsAtAnotherAtItsFirstTry` pins the three cases.
