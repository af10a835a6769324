# An endorser tested RSA keys one by one

`acme-hour` was cut down to a seventh, without its kill: a burst of 3,500 in 20 s on each side of a close, and 9,400 good requests in 90 s. Seven operators and the load shared four cores.
Finalizes got 503 after 25 s.

The test of an RSA key waits up to 50 ms for others to share its work, and `Grant` called it for one item after another. So an endorser decided some tens of such orders a second, whatever its machine.
`Desk.Prepare` now tests a parcel's keys at once, and only for orders that the operator has passed: `TestAParcelsKeysAreTestedTogether`.

| One run each, at about 83ab1255 | Good owners lost | Wait, p50 and p99 | From finalize, p50 and p99 |
|---|---|---|---|
| One by one | 1,290, of which 1,265 by 503 | 77 s, never | 12.8 s, 52.8 s |
| Together | 0 | 11.5 s, 23.3 s | 4.3 s, 8.1 s |

The second run still missed the scenario's `on_time = 1`, with 99.83%. The full scenario has not been run on separate machines.
