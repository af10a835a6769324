# An account key that was listed as compromised still got certificates

**Found by** model-run tests of ACME orders and of suspected faults, in three ways. With no fault, the key passed `dns-persist-01`, changed the account's key, and finalized. It also finalized at a door that was cut off for ten seconds, and ordered at one that lacked an old revocation list.

**Cause.** Only the door looked at an account's key: once, at the present one, in its own copy of the lists. It took a missing list for "not listed".

**Fix.** `verdict.Decide` refuses a request if any key from its order's own to its signer is listed, in any form. An endorser that lacks a list says "not yet". A request that has an entry may still be mended. `apply` is unchanged. [The decision](../../decisions/what-a-listed-key-keeps.md) has the rule.

**What failed.** Refusing the challenge at the door too. It protects nothing that the endorsers do not, so it was taken out.

**Tests.** `TestAnOrderGetsNoYesIfAnyOfItsAccountKeysIsListed`, `TestWhatAYesNeeds`. A door that lacks the list answers the finalize with 503. That case's script was changed to take this, and to check that the log has no entry.

**Cost.** Two more look-ups in memory for each endorsement. Examining one request, with stand-ins for the stores, took 1.1 µs on a busy machine, and 0.56 at `3e43c57d`. An owner whose key was listed must order again after changing it.
