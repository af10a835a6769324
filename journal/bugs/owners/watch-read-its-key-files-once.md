# `watch` read `--key` files once

**Found by** listing the files that long-running commands read. After a renewal with a new key, the owner's own certificate was a surprise, and the retired key still counted.

**Fix.** The files of `--key`, `--names-file` and `--keys-file` are one kind of input, which is read again before each report, and keeps its last good contents. A pipe is read once.

TLS files, the proxy's sites, the lists of suffixes and keys, and the core's folder of credentials were already followed. A worker's credential and a policy file are read once, and no renewal replaces them.

**Test.** `TestKeyFilesAndTheNamesFileAreReadAgain`.
