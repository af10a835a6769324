# A newcomer follows the README

A model that had not seen the project followed the README from a fresh clone, on two cores with an empty build cache, shortly before caf4a466. The machine's other cores were very busy.

| Step | Result |
|---|---|
| The demo | Passed, in 2 min 48 s |
| The first certificate, and the certbot command that the lab prints | Both worked as written, and verified |
| `go test ./...` | Stopped after 17 minutes, with 103 packages passed, none failed and 23 to go |
| One order, from `architecture.md` alone | Traced. Every file and function that the page names exists. It did not say what is on which disk, and now does |

**The worst finding:** the owner's page told the reader to renew, and then showed only a revocation with `--compromised`. That revoked the new certificate too. The page now has the three commands, which were run against the lab.
About twenty unclear sentences were rewritten, and the glossary gained *native*, *seat* and *decision*.

Left as they are:

- `lantern verify` names the operators that validated and signed, which may be fewer than `lantern request` named as validators.
- A revocation that succeeds can print `not found; trying another` while it waits for the close.
- The flag `--standalone` has nothing to do with `standalone.pem`.
