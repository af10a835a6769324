# A valid certificate's standalone form could not be made from the log

**Found by** two model-run tests. One of just five validators signed the slice, and then stopped or lost its key before the close.

**Cause.** The builder used only the certificate's own window.

**Fix.** It falls back on a later window that five of the validators have signed, with a path from the tiles.

While the fifth has signed no window, only a slice has all five. So a store keeps each slice until a later head has all its signers, and serves those at `/v1/slices`. Mirrors copy them, and the builder tries them last.

**Tests.** `TestBuilderFallsBackOnALaterWindow`, `TestAStandaloneFormIsMadeWhileAValidatorIsGone`, `TestASliceIsCopiedAndKeptUntilItsSignersHaveSignedAWindow`.

**Cost.** A new route, and the file `log/slices`, which is written when a window lacks a slice's signer. While an operator is away, a mirror makes one more call to each source for each window.
An export has no slices, and nobody has those of an earlier release's old batches. A quorum that met only on a window which has left the view is not found.
