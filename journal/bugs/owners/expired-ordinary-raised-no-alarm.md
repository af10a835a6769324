# An expired ordinary certificate raised no alert

**Found by** a model-run test of the proxy. Every visit by curl failed, and counted as `standalone`.

**Cause.** The metric went by the certificate that was chosen, and any guess outranks an expired one.

**Fix.** A visitor that announces nothing counts as `expired` if all the site's ordinary certificates are. The log names such a site, at most once a minute.

**Tests.** `TestAnExpiredOrdinaryCertificateIsCounted`.

**Cost.** A site that keeps an expired ordinary certificate on purpose raises the alert until it is deleted.
