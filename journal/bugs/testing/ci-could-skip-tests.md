# CI could skip tests, and pass

**Found by** a model-run reading of every skip.

**Cause.** `TestRootNeedsNoSetUpToCallFromOutside` needs `ip`, which `.ci/run` did not install. A drill of the rations was skipped with under 25 GB free. Nothing reported a skip.

**Fix.** CI installs iproute2, and that drill tells its operators what is free. A test that lacks root, a namespace, IPv6, ACLs or Chromium ends in `machine.Lacks`, which fails it when root runs `.ci/run`.

**Left.** Four skips are beyond that script: a kernel that gives no huge pages on request, a processor without the quick RSA test, no `shared/vectors` beside the checkout, and a clone that cannot get the earlier releases. The last prints a warning.

**Cost.** None.
