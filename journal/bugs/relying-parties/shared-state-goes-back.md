# `--state` went back when two runs shared it

**Found by** an independent test of the relying party's tools. A slow `lantern heads` replaced the newer view that `lantern verify` had saved, and a revoked certificate verified again.

**Cause.** Saving compared only with what the process had read at its start.

**Fix.** Saving takes a lock, reads the file again and merges it. A file that conflicts with the view held is left as it is, and reported.

**Test.** `TestASharedStateFileNeverGoesBack`. **Cost.** An empty `.lock` file beside the state, and the library gofrs/flock. Nothing else was tried.
