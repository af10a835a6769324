# Retired keys forged a standalone certificate for a current verifier

**Found by** a model's reading of format 3, and shown by a model-run test. Operators 1 to 5 rotated their keys in three amendments. The old keys then signed a made-up root for a live batch of their time, and `lantern verify` took it.

**Cause.** A signature has no date, and a window does not commit to its slices' roots.

**Fix.** [The decision](../../decisions/retired-keys.md) has the rule. It is in `window.Window.VerifyStandalone`, and written separately in the checker.

**Tests.** `TestRetiredKeysForgeNothing`; the vectors `format3-retired`, which the checker reads too; `TestAProposalSaysWhenItEndsCertificates`; `TestCertificatesAreReplacedFromTheFirstRetiredKey`; `TestAStandaloneFormOutlivesItsSignersKeys`.

**Cost.** An honest certificate that was signed on a slice ends once three of its signers' keys retire. No signature is checked twice, and the path is hashed again only past that point.
