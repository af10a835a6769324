# The steps for a stolen key missed the key of a dropped request

**Found by** an independent test of the owner's tools. A request for a new key was interrupted, dropped by the next, and issued all the same. A thief could rebuild its certificate from the key in `keys/`, after the steps had succeeded.

**Cause.** `revoke --compromised DIR` went by the certificates in the directory, and that one was only in the log.

**Fix.** A request that is dropped unfinished is kept in `keys/`. `revoke` asks for its outcome, and revokes its key if it was issued.

**Second fix.** A test of the first, and a reading of it, found three more ways.

| The request | Now |
|---|---|
| Is still in `pending.json` | `revoke` follows that too. The steps remove `next.key`, or the renewal would ask for the key that is being revoked |
| Had a receipt, and its run then failed | It is kept in `keys/` unless it was rejected. If that cannot be written, as on a full disk, it stays in `pending.json` |
| Is in the log, and lacks a signature | There is no certificate to revoke with yet, so `revoke` fails, and says to run it again |

**Tests.** `TestAStolenSiteHasTheKeyOfADroppedRequestRevoked`, a drill. `TestRevokeFindsARequestWhoseCertificateTheSiteLacks`, `TestRevokeFailsForARequestThatMayYetBeSigned`.

**Cost.** `revoke` waits for the outcome of a request that was dropped in the last two periods, and may then need one more batch. Its other revocations do not wait.

**Third fix.** `0c3b93c` kept no record of a request that it dropped, but left its key in `next.key`. With that release's program, the key's certificate still verified after `revoke` had exited with 0.
So `revoke` now searches the log for `next.key`, and for each key saved in `keys/` within a certificate's life, if the directory has no certificate or request for it.
The drill `TestAStolenSiteHasAKeyWithNoRecordOfItsRequestRevoked` shows it. The search reads every live batch, some 4 GB at full size, beside the other revocations. The key of a rejected request starts one too.

**Not taken.** Searching for `key.pem`: the owner may have just put a new key there, which another site already uses.
