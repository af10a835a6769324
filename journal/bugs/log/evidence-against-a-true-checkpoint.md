# `--check-evidence` upheld a charge made of a true checkpoint

**Found by** an independent test of the audit. After three rotations, an honest checkpoint with no amendments beside it was "wrong: too few signatures".

**Cause.** A checkpoint names no policy, and the accuser chooses which amendments to include.

**Fix.** A checkpoint with enough signatures by unknown keys is judged only beside a window of a larger log. Otherwise the check says that it cannot be judged.

**Test.** `TestATrueCheckpointIsNoEvidence`. **Cost.** Evidence of a newest checkpoint whose signatures are by strangers cannot be checked offline.

**Not taken.** A window of the same size: empty batches leave the size alone across an amendment.
