# The record that `--dns-persist` printed did not cover a wildcard

**Found** by adding the printed record for `*.NAME`. The operators rejected the request again, for want of `policy=wildcard`.

**Fix.** If a name is a wildcard, the command prints that value too. It does not print it for other names, since it gives the account every name below.

**Test.** `TestThePrintedRecordCoversAWildcardOnlyIfOneIsAskedFor`.
