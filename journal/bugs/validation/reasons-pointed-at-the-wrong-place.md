# Reasons and advice pointed at the wrong place

**Found by** reading every reason beside the status page's advice for it.

- A CAA, TXT or address record that was found through a CNAME was to be changed at the name itself, which can have no other record. The reason now begins with the CNAME's target.
- The advice went mostly by the kind of problem. A private address was to "open the port", a deactivated account and a bad `dns-persist-01` record to "put up the challenge response", and one operator's refusal was the whole CA's.
  One table now gives the advice by the reason's start, and names the host that it is about.
- Every refused CSR signature was to "use SHA-256", even RSA-PSS with SHA-256 and another salt length. The reason now gives the schemes for that kind of key. A DSA key, an RSA key under 1,024 bits and HashML-DSA are no longer blamed on the hash, or called unsigned.

**Left.** A lookup that fails behind a CNAME does not name the target, since SERVFAIL has no chain. A target's name is cut at 80 bytes, and a reason at 200.

**Tests.** `TestAReasonNamesTheTargetOfAnAlias`, `TestAdviceNamesWhatToChange`, `TestARefusedCSRIsToldWhatToChange`.
