# `watch --key` refused a provider's certificates

**Found by** an independent test that piped in the certificates of 20,000 sites, as the manual said: `larger than 16 MiB`.

**Cause.** Every file that a user names is read whole, up to that limit. A site's `certs/` has about 36 kB, so 450 sites were enough.

**Fix.** A file of keys is read in pieces of whole PEM blocks, and only the keys are kept. A piece with no block still ends it, so `/dev/zero` is refused at once. `--site` reads a folder of sites with no pipe.

**Test.** `TestAFileOfKeysMayHaveAnySize`.
