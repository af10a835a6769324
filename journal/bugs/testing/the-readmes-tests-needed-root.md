# `go test ./...` failed for every user but root

**Found by** a model-run trial of the README: a fresh clone, two cores, the user `nobody`, an empty build cache, and only Go and Debian's required packages on the path.
The demo took 1 min 42 s, and the tests 10 min 15 s, on a busy machine. `TestAKeysACLIsKept` panicked, and no other package failed. Behind that panic, `TestEachFailureNamesItsCause` failed too.

**Cause.** The test gave a folder a default ACL without x for its owner. Only root can enter the folders that inherit that, and CI runs as root.
The other took whoever can give a file to `nobody` for root.

**Fix.** That ACL has x, and the other test asks who it is. Their demands are the same.

**Cost.** None.
