# The small overload scenario is not green

**Fixed,** by [the changes to the forecast](../../decisions/an-overload-that-ends.md). It is back in CI as `ci/acme-overload`, with its bounds unchanged, and gave a `goodput` of 1.05 and 1.22 on a busy machine.
The suspicion of 99726834 was right: calls that had waited for peers opened an overloaded door's listener. How much of the 0.48 that caused was not measured.

It was written for CI, failed there, and was taken out.

It wants a `goodput` of 0.5, against a best of 1,000 a batch that is written in the file, and so depends on the machine.

| Code | Runs | `goodput` |
|---|---|---|
| 99726834, beside five other scenarios and a drill | 1 | 0.48 |
| 99726834, eight runs at once on 32 cores | 4 | 0.47, 0.58, 0.48, 0.52 |
| b7db8c71, in the same eight | 4 | 0.60, 0.56, 0.62, 0.60 |
| 99726834 less that commit itself, in a second eight | 2 of 4 ended within 200 s | 0.55, 0.50 (missed) |
| The same, less 8138fd73 too | 2 of 4 | 0.51, 0.57; in the second, 121 of 2,695 orders became invalid |

The first eight suggest that 99726834 lowers the rate. It takes a call that has waited 3 s for its peers as a new burst, and an overloaded door's calls wait that long too.
The second eight did not confirm that. The commit stayed, since at full size it ended hundreds of refusals after an outage. Compare the two alone, on a quiet machine.
