# What retired keys still count for

**Problem.** [Five retired keys could forge](../bugs/relying-parties/retired-keys-forge-a-standalone-certificate.md) a standalone certificate for 14 days. A verifier cannot tell an honest slice's root from a forged one by the same keys, so it takes both or neither.

**Chosen.** Once the view lists the batch, the certificate's path must pass through the window's subtree, or three of its signers' keys must be in force for the newest window. With two liars, one of those three is honest.
Both of a batch's subtrees are nodes of its own window's tree, so a certificate that was signed on that window survives every amendment. No format changes.

| Not chosen | Why |
|---|---|
| One key in force | Two liars supply two |
| The keys in force at the end of the signed range | The forger picks the end |
| Slices' roots in windows | A new format |
| No third key within 14 days | It would block an eviction |

**Replacing honest certificates first.** An amendment is public for two hours before it is in force, a timer runs every four, and ACME clients ask every six. So it is too late to start at the amendment that ends them.
One amendment retires at most two keys, so any certificate with one retired signer could be ended by the next. Replacement starts there.

- `lantern renew` makes the standalone form again on the certificate's own window. It orders anew only if that fails.
- Renewal information does not know which form a client has. It moves every earlier certificate of an `instant` batch into a seventh of the life, two days, from when the amendment is in force.
  Starting sooner would have the same keys sign the successors. Certificates are usually renewed weekly, so that is up to 3.5 times the load, by arithmetic.
- `lantern amend` warns of the amendment that would end them, with both dates. It does not refuse, since the key may be stolen.

**Left.** A verifier with no window for the batch still takes five retired keys' word.
