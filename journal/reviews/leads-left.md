# Leads that are left

Model-run tests and readings gave these. None has been traced to its end, and none has a test. Shown bugs are in the [known issues](../../docs/reference/known-issues.md).

## Seen

| What | How often |
|---|---|
| In a burst at starved doors, 3,380 of 9,010 owners got 503 at new-order | One run. It may be the known fall of a door that is short of CPU |
| After resolvers were silent for 30 s and then lost 30%, five requests from early in the outage had no outcome after 100 s | At c1c5f990 and at d4102cb7 |
| The status of an entry that was 40 batches old got `tryLater`, after seven amendments | Once, and not again in 3,500 calls |
| Ctrl-C leaves the background children of a shell hook running. `--timeout` and SIGTERM end them | One test |
| `request --new` refuses a damaged `pending.json` | Once |
| mod_md did not try again within 80 s after a 429 was lifted | Once |

## Looked at since

- **A restored door turned `ready` back to `pending`, and a liar could slow its reminders or choose the problem that it recalled.** It now [forgets its orders](../decisions/a-restored-door-knows.md), and nothing is recalled.
- **An override for `::ffff:…` did nothing.** Callers' addresses are unmapped, so it matched none. It is refused now. The same spelling in `trusted_proxies` is reported as an untrusted proxy, and in `allow_ranges` it was not tried.
- **A revocation by control hung for 34 s and got 403,** once, beside a liar, dead resolvers and an outage. It was read, and not staged again. An operator that never passed the cited authorization gives a final no (`operator/revoke/authorized.go`).
  Two with dead resolvers are such, so the liar was one of only five passers, and its no is the third. The outage explains the wait. If so, the refusal is true: five operators had not seen control, and its detail names them. A new authorization mends it.

## By reading

- `findEarlier` passes over an expired entry of formats 1 and 2, even a revoked one. A held request would have to outlive its certificate to meet that.
- A restart resets the counts of revocations by domain and by address. Searches for an unknown order count against their limit even if they fail in an outage.
- A worker's own panic reaches no alert.

## Not tried

Power cuts, full disks, wrong clocks and changes of members in an independent record; most of the limits on shared resources, on the real programs; a running systemd; the runbooks for a full disk, a wrong clock and a stale mirror; the alert for a panic.
