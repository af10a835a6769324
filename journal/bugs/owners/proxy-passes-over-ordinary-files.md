# The proxy passed over three kinds of ordinary file in silence

**Found** by giving it certificates as owners save them. In each case curl failed, nothing was logged, and `faulty_sites` stayed 0.

| The files | What happened | Now |
|---|---|---|
| The certificate and its chain apart, even if `ordinary` listed both | It sent no chain | A certificate that is alone gets the chain whose first signed it |
| A chain with the CA's certificate first | The file counted as no site's | It is a fault, which names the order |
| `ordinary.pem` overwritten with zeros or other text | A running site lost its ordinary certificate | It is a fault, so the copy in memory stays |

**Cause.** A site's folder may hold signing requests and CAs' chains, so any file with no site's certificate first in it was passed over.

**Test.** `TestOrdinaryFilesAsOwnersSaveThem`.
