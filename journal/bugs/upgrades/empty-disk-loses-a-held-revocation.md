# One empty disk in an upgrade lost an acknowledged revocation by control of names

**Found by** a model-run test of upgrades. Five operators granted it, one of them followed with an empty disk, and the certificate went on verifying.

**Cause.** A held revocation needed five new endorsements. Three operators had no authorizations to judge it by, and said no, though four disks had five signed yeses.

**Fix.** Five known yeses grant a revocation at every operator. A yes is known from its author or from three holders.

**Tests.** `TestARevocationThatAQuorumGrantedIsNotJudgedAgain`, `TestAnOldDiskLearnsThatAQuorumGrantedARevocation`, `TestALiarGrantsNoRevocation`.

**Cost.** At each start, an operator asks the holders again about each unsettled request for which it knows neither its own yes nor five.
