# Overlapping exports took the heads back

**Found by** an independent test of the operator's tools. A slow export ended after the next batch's, and a revoked certificate verified against the export again.

**Cause.** A run looks at the folder's heads when it starts, and replaces them when it ends. Nothing kept a second run out in between.

**Fix.** A run locks `.lock` in the folder, and one that finds it locked fails. Waiting would pile up a timer's runs behind a long first one.

**Test.** `TestRunsDoNotOverlap`.

**Cost.** After a refused run the export is behind until the next.
