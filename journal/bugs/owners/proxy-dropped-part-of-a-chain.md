# The proxy served an ordinary certificate without its whole chain

**Found by** a model-run test of the proxy. With two intermediates in a file each, or in a bundle that begins with the root, curl failed.

**Cause.** Only the first certificate of each file was tried as the issuer, and only one file was added.

**Fix.** The chain grows from a pool of all the folder's CA certificates, for as long as one has signed it.

**Tests.** `TestAChainIsPutTogether`.

**Cost.** More checks of signatures when a folder is read, and a longer chain in the handshake.
