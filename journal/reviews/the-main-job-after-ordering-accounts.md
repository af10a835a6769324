# The main job and the old bugs, after accounts moved into the log

**The main job,** at about a3a1746c, on `lantern-lab up --period 1h`. Each client had its default timeouts, and `lantern verify` passed every certificate.

| Seconds, to the nearest | `lantern request` | certbot 2.1 | lego 4.9 |
|---|---|---|---|
| Seven operators up | 1 | 4 | 0 |
| Two killed | 1 | 5 | 1 |

**The 158 scripts that have shown a bug** on real processes ran at 806e70e2, on two cores each. 151 no longer show theirs.

| Scripts | Result | Why |
|---|---|---|
| One: an order whose key is listed while its entry is short | Shows | It demands `invalid`. The order is now `processing`, with the revocation as its `error`, and `valid` if the last signature comes. [That is the decision](../decisions/revocation-ends-no-order.md), and the certificate is revoked either way |
| Two: owners are lost with their door, and a cut-off door sends them to a dead one | Show | They lose orders, and give no wrong answer. Both are known issues |
| Two: an order is caught between its seal and its slice | Cannot tell | A finalize no longer answers on a seal, so they cannot stage their trigger. That was so at dae14858 too |
| Two: overload, and a restart in a burst | Not run | They need four cores. Nothing was done for either, and both are known issues |

**What the first whole run of CI found.** Three unit tests had been broken by changes in other packages, one test raced with the new lease, and four planted bugs were no longer caught.
Two of those edits had come to match an earlier line of their file. A planted bug also counts as caught if its test panics for another reason, so those of the broken packages were run again.

`ci/acme-power-cuts` failed once in that run: 9 of 600 native requests expired where 6 may, and 87 orders became invalid. Planted bugs were being built on the same disk, and operators took up to 1.5 s to restart, against 0.1 s at their first cut.
That is the likely cause, and is not proved. Nine more runs of each release, three of them beside a disk writer, lost no order. Their p99 wait was 2.1 to 3.4 s, and 2.3 to 4.2 s at dae14858. The scenario is unchanged.

**Cost.** One run of each on 32 idle cores, in the mix of `reissue.toml` at 0.4 of its rate for 80 s, shows no change beyond noise. Both runs are too short for the longest orders.

| | dae14858 | 86a2e7a2 |
|---|---|---|
| CPU for a certificate: all seven; the busiest | 28.1; 5.0 ms | 28.4; 5.1 ms |
| The wait: median; p99 | 3.89; 9.8 s | 3.93; 9.8 s |
| Issued, of 49,600 | 49,551 | 49,553 |

In one run each of `ci/traitor` and `ci/acme-withholders`, neither release lost an owner.
