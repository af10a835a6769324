# `lantern evidence` convicted an operator by its retired key

**Found by** an independent test of earlier leads. Two proposals for a later batch, signed with the old key, passed under the founding policy file.

**Cause.** As for [a true proof](evidence-after-a-rotation.md): the command checked against the file alone.

**Fix.** It follows amendments.

**Tests.** `TestEvidenceGoesByTheKeysOfItsBatch`.

**Cost.** None besides.
