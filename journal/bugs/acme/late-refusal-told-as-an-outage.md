# An order that three operators refused at finalize got "try again later"

**Found by** a model-run test of ACME orders. Three operators refused the domain after its challenge. Finalize gave 503 after 25 s, and the reason came two closes later.

**Cause.** The core gave an order's noes only with its last word, and only `badPublicKey` kept its type.

**Fix.** The core tells them as soon as they rule out a seal. Finalize answers with their type and reasons, and polls and the native status show them. The order stays `processing` until its stamp ends it, since two liars could still take their noes back.

**Tests.** `TestThreeFinalNoesToAnOrderAreToldAtOnce`, `TestADeactivationOutlastsItsDoorsDisk`.

**Cost.** None.
