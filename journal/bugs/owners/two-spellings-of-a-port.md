# Two spellings of one `--standalone` port failed a good site

**Found by** a model-run test of `renew`. With `:8402` and `0.0.0.0:8402`, the run found its own port in use.

**Cause.** Servers were kept by the address as typed.

**Fix.** One server answers for all sites. It resolves each address, and listens only if none that it has includes it.

**Tests.** `TestSpellingsOfAnAddressShareItsServer`.

**Cost.** Each address of a run answers every site's challenges.
