# Three odd sites were refused without being told what to change

**Found by** a review of the known limits, and shown by an independent test of validation.

**Cause.** Each is refused on purpose, but got the general reason of its kind.

| Site | Why it is refused |
|---|---|
| A byte order mark before the key authorization | RFC 8555 section 8.3 has the body equal it, less white space at the end |
| An empty CAA answer with no SOA record | It is the one denial that permits issuance, and the documents promise that it forbids. RFC 2308 section 3 has name servers send the record |
| A redirect to an RSA-PSS key | Chromium cannot reach it either, and the documented limits exclude it. It would take a TLS client of our own |

**Fix.** Each reason names the cause. **Test.** `TestARefusalNamesWhatToChange`. **Cost.** None.

**Checked against the standards.** Only the first refusal is required. Pebble, too, trims only the end of a body. RFC 2308 section 2.2 lets a resolver take an answer with no SOA as a denial, and the Baseline Requirements
permit issuance even after some failed lookups, but neither demands it. Baseline Requirements 7.1.3.1.1 forbids RSA-PSS keys in certificates, so no site with a public one has such a key.

The refusals stand, for the reasons above, after [two cures were tried](../../reviews/limits-tried-again.md#tried-since). No protocol bears on them, so they are a limit of the threat model, which `TestOddSitesAreRefused` shows.
