# Review of the search for the newest slice, and of the ordinary certificate

A model that wrote none of it read 8d148ad6, 5620d64b, c01ac799 and 828b0471. It staged nothing, and found no wrong answer within two faults.

| Change | Finding |
|---|---|
| A search hears five sources | Any five of seven include an honest one of the five that had the slice. If fewer than five answer, the search still says that a key has no certificate, and does not fail. It must, for a reader with one source |
| The same | A 403 counts as an answer, and so does the 404 of an operator that has just restarted. Each uses up one of the two places for those that lag |
| The same | Each silent source that is asked costs a second, and five answers meet one more often than three did |
| The test of a stall | Its assertions are the same, on a fake clock |
| `ordinary.pem` | It is written as a secret, and synced before `cert.pem` is replaced. The note that the proxy goes on serving it is printed before the write, so also if that fails. The command then fails too |
| The same | If `ordinary.pem` exists with another certificate, the one in `cert.pem` is only copied to `previous.pem`, and nothing says that it is no longer served |
