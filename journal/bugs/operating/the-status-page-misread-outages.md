# The status page misread outages

**Found by** pausing, killing and cutting off operators for 45 s in `lantern-lab up --period 20s`.

| What was done | The page said | Cause | Fix | It now says |
|---|---|---|---|---|
| Four paused | Stopped for 3 s | They noted no gap, and won the median | A gap between two looks is time down. The look on waking is dropped, since it hears nobody yet | Stopped for 47 s, and those four absent for 42 s |
| All killed | No stop | Only a running operator saw stops | Each also keeps when it was down, and the page finds where more than two overlap. Totals alone could not tell that from a rolling restart | A stop, and seven absent for 48 s |
| Four cut off | All seven absent | Four who each heard nobody outvoted three | One that hears fewer than two peers can only confirm an absence that the absent one admits | Stopped for 45 s, and those four absent for 42 s |

A whole timeline for each operator would replace the totals and their rules. It was not built, since stored totals cannot be turned into times.
If four are cut off together, and still hear each other, the other three count as absent: nothing tells the sides apart.

Smaller faults:

- The report was saved once a minute, so a kill lost rejections. Each change is now saved at once, for a burst of ten, and then every 3 s.
- A second stop within a minute had the age of the first. The page now joins two sightings only if they are within 10 s, and the operators do not say that they had a quorum between them.
- An outage was offered as the cause of a CAA refusal. It is now offered only for noes that taking a response down can cause, and only if the other noes would not reject the request.
- A standalone certificate is too long for a link, so "Ask an operator" led to the front page. It is now posted there. A link to its entry would have shown a forged certificate's neighbour as valid.
- Serial numbers are read as OpenSSL, GnuTLS and browsers print them.

**Tests.** `TestAnOutageIsToldAsItWas`, `TestARejectionOutlastsAKill`, `TestASecondStopHasItsOwnAge`, `TestAnOutageExcusesOnlyWhatItCanCause`, `TestAMirrorSendsALongCertificateOnInBrowser`, `TestASerialNumberIsTakenAsToolsPrintIt`.
