# A resumed `stolen` revoked the new shared key

**Found by** a model-run test of `lantern stolen`. Five sites had recovered with one new `--key`, and a sixth was added. The second run listed that key, and all went down.

**Cause.** Each site decided alone whether to resume, and one with no note took every key that it had for stolen.

**Fix.** The run reads all notes first. A key that a resuming site has, and does not call stolen, is kept everywhere, with a `NOTE` that names `--new`.

**Tests.** `TestARecoveryThatResumes`.

**Cost.** If the new key is stolen too, the owner must give `--new` to have it listed.
