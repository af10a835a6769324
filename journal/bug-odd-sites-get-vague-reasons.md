# Three odd sites were refused without being told what to change

**Found by** a review of the known limits, and shown by an independent test of validation.

**Cause.** Each is refused on purpose, but got the general reason of its kind.

| Site | Why it is refused |
|---|---|
| A byte order mark before the key authorization | RFC 8555 section 8.3 has the body equal it, less white space at the end |
| An empty CAA answer with no SOA record | It is the one denial that permits issuance, and the documents promise that it forbids. RFC 2308 section 3 has name servers send the record |
| A redirect to an RSA-PSS key | Chromium cannot reach it either, and the documented limits exclude it. It would take a TLS client of our own |

**Fix.** Each reason names the cause. **Test.** `TestARefusalNamesWhatToChange`. **Cost.** None.

The refusals stand, for the reasons above, and no cure was built. `TestKnownBugOddSitesAreRefused` is expected to fail.
