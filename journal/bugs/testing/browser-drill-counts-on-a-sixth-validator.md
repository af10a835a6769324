# The browser's drill counted on a sixth validator for every site

**Found by** a run of CI on a busy machine. `TestFromOrderToPage` wanted one entry to lack a signer, and two did.

**Cause.** A door seals with five yeses if the others are late, and the drill took that to happen to one site only. That follows from the count. Why they were late in that run is not known.

**Fix.** The drill reads each certificate's validators, and wants exactly those that need the withheld signature.

**Tests.** The drill itself. It also passes with a second site that only five can validate.

**Cost.** None.

**What is left.** The drill still stops, and says so, if its good site gets only five validators.
