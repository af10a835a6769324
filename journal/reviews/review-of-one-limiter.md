# A review of the one limiter

This was a reading of the product code in a2ea0ab1, a9bb2aa6 and 3527e052, for anything that the move of the limits had changed. It found no bug.

| Checked | Result |
|---|---|
| Each row against the constant that it replaced | The same values. A setting of `new_accounts` still stands for 1,024 bytes of accounts |
| `Room` against the long polls' budget and the workers' quota | The same bounds. A size of zero is unbounded, but `waiters` is never zero. Unlike the budget it can refuse a cost of zero, which no long poll has |
| `Debt` against the hourly table and a door's credit | The same arithmetic |
| `pace.Wake` and `logclient.IsAbsent` against their copies | The same behavior |

A row is a variable that any package could write to. None of those changes does.
