# The steps for a stolen key missed old keys

**Found by** an independent test of the newest fixes, in two ways.

**How it showed.** The steps exited with 0, and a certificate whose key the thief had still verified. In one case the thief had got it for a key in `keys/` that was retired over two weeks before.
In the other, certbot had renewed twice between two runs of the timer, or once before `lantern install`, and kept the key in its `archive/`.

**Cause.** `revoke --compromised DIRECTORY` knows the directory's certificates, and searches the log only for keys that were saved lately. It never sees an ACME client's earlier files.

**Fix.** The steps have a last one. For each old key it rebuilds a valid certificate, if there is one, and lists the key. Then `watch`, given only the new key, shows whether any other entry is left.
The command itself is unchanged. With the step added, the finder's three cases leave none of those certificates valid.

**Test.** `TestStolenKeyStepsRevokeAKeyThatTheSiteNeverTookIn` runs the manual's lines, and fails without the step. A retired key has no test of its own, since it must age for a whole window.

**Cost.** A search for each old key, a `watch`, and one more batch if a certificate is found. The owner must name the ACME client's keys, leave out the newest, and read what `watch` prints, since it exits with 1 either way.
A certificate for a key that only the thief has is shown, but its revocation takes the certificate's file, or the operators.

**The step could revoke the new key,** as an independent test of it showed: if the owner began again after a failed renewal, `keys/` was a link, or certbot reused its key. The loop now passes over the key of `cert.pem`.
That needs an `openssl` that reads the key, so not for ML-DSA with OpenSSL 3.0. The guard has no test in the project.

**Since then** [one command](../../decisions/stolen-keys.md) has replaced the steps, and `TestStolenCommand` their tests.
