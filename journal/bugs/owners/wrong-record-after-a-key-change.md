# After a change of key, `--dns-persist` printed a record that could not pass

**Found by** a model-run test of `dns-persist-01`. Both the native request and the ACME challenge failed with it.

**Cause.** The account's URL ends in its first key's thumbprint, and the command used the present key's.

**Fix.** It looks the account up by ACME, and believes an ID from three operators. If it cannot, it warns.

**Tests.** `TestThePrintedRecordNamesTheAccountThatHasTheKey`.

**Cost.** Two ACME calls at each of three or more operators, for each `request --dns-persist`.
