# What a listed key keeps

**The problem.** Doors screened an account's present key, once. What that key had earned outlived both its listing and a change of key, and one stale or lying door was enough.

**The rule.** `verdict.RestsOnAccount` says which requests count on what an account has earned. Each endorser refuses those if a key that acted for them is listed.

| A listed key | |
|---|---|
| Registers, orders, finalizes, or hands an order to its successor | No |
| Revokes by `dns-persist-01`, by authorizations or by a later certificate | No, and its successors inherit none of them |
| Revokes by another challenge, as the certificate's key, or as its orderer | Yes |
| Changes to an unlisted key, or deactivates the account | Yes |

**Options that were not taken.** These were reasoned about, and not built.

| Option | Why not |
|---|---|
| Test only the signer | A key change before the finalize escapes it |
| Store the key with each pass | After a lost disk only the pass in the proof is left, and it names no key |
| Test in `apply` | Operators of two releases would compute different heads |
| Refuse every listed signer | An owner could not revoke with a stolen key, and anyone could list the key of sweeps |

**What is left.** A yes given before the listing counts for up to five minutes. A thief who changes the account's key first has the account, and its owner registers again.
