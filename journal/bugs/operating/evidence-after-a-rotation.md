# `lantern evidence` called a true proof a bad signature

**Found by** an independent test of the runbooks. The accused had rotated its keys, and the accuser had the founding policy file.

**Cause.** The command checked against the file alone.

**Fix.** It first asks the operators for amendments, unless it is given `--offline`, and names the revision that it used.

**Tests.** `TestEvidenceGoesByTheKeysOfItsBatch`.

**Cost.** It uses the network. With none, it warns and goes by the file.
