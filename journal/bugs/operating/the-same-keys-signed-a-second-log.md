# The same keys signed a second log

**Found by** founding a consortium twice with the same keys. No key file named its log until a restart after the first window.

**Cause.** `Dedicate` replaced the keys' signer with one that records the log first. The operator had put the bare signer on its keyring before that. The tests of package `keys` took the signer afterwards, and passed.

**Fix.** Keys from a file have one signer from the moment they are loaded, and `Dedicate` only tells it the log. Taking the keyring later would have worked too, until the next reordering.
An operator of an earlier release gains the line at its next start, so its offline copy must be renewed then.

**Test.** `TestTheKeyFileNamesItsLogBeforeTheOperatorsFirstSignature` signs through the operator's own keyring.
