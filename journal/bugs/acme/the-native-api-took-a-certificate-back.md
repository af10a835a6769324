# The native API took a certificate back

**Fixed.** An operator gives a certificate once five say that they store its signatures. Rebuilt peers announce a new head before they fetch the old one, and a leaver stops counting.
The status then went back to `included` with no certificate: `TestACertificateIsNotTakenBackWhilePeersAreRebuilt`. One rebuilt peer did not show it, since its old word stands until it has caught up.

**The fix.** After a restart the answer was already `tryLater` for every earlier entry. That bound now also rises past each index whose certificate is given. It is one number, and it does not depend on why the count fell.

| Option | Fault |
|---|---|
| Remember each certificate that was given, and give it again | A bit for each entry for 14 days, since an old entry can still rest on peers' word |
| Raise the bound when a peer's announcement shrinks | It misses a change of members, and heads that are pruned |
| Always `tryLater` until five store the signatures | It would hold back the acknowledgement too |

The cost: an entry that is still spreading gets `tryLater`, and not `included`, if a later one has been given.
