# A door whose disk was full named itself in the consortium's directory

**Found by** a model-run test of ACME orders. Six of six clients got 503, with six operators well.

**Cause.** The directory asked only whether the core was open, and picked any peer that was heard.

**Fix.** It goes by the operator's health, and by its share of the disks. It names only peers that take part.

**Tests.** `TestADoorIsNamedForNewOrdersOnlyWhileItsHealthAllowsThem`.

**Cost.** None. It still shows its own terms of service beside another's URLs.
