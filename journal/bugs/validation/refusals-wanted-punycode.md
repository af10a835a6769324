# `[[refuse]]` wanted Punycode, and the lab took a URL for a folder

**Found by** [a model-run test of the manual](../../reviews/adoption-from-the-manual.md), and a model's review.

**Cause.** Neither used the readers that the owner's commands have.

**Fix.** Both do. The lab checks each `--dir` that must be new.

**Tests.** `TestARefusedDomainHasItsNamesAndWildcardsRefused`, `TestAURLIsNoDirectory`.

**Cost.** An earlier release refuses a file that has such a domain.
