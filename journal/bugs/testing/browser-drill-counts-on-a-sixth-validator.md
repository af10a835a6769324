# The browser's drill counted on a sixth validator for every site

**Found by** a run of CI on a busy machine. `TestFromOrderToPage` wanted one entry to lack a signer, and two did.

**Cause.** A door seals with five yeses if the others are late, and the drill took that to happen to one site only. That follows from the count. Why they were late in that run is not known.

**Fix.** The drill reads each certificate's validators, and wants exactly those that need the withheld signature.

**Tests.** The drill itself. It also passes with a second site that only five can validate.

**Cost.** None.

**Again.** A later run of CI stopped because the good site itself got only five validators. The drill's set-up now orders that site again, up to five times, and counts the unused certificates too. No check changed.
With the first order hidden from two operators, the old drill fails as CI did, and the new one passes. Why two were late in that run is not known either.
