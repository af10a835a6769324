# A key's thief could keep it from being revoked

**Found by** reading the endorser beside the judge of revocations.

**Cause.** The endorser looked up the signer's account for every request but an order. Whoever has a certificate's key can make an ACME account with it and deactivate that.
Every operator then passed the owner's revocation by that key, and refused it for good at endorsement. Sweeps are signed with a key that is no secret, so anyone could have stopped them too.
No release had this.

**Fix.** Those two kinds need no account (`revoke.NeedsNoAccount`). Exempting all revocations would be shorter, but a pass is kept for ten minutes, and would then outlive its account's deactivation.

**Test.** `TestOnlyAnAccountsOwnRevocationsEndWithIt`. Planted as `deactivation-blocks-a-revocation-by-key`.
