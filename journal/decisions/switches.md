# What is off by default, and why

The code beside each switch says what it gains, why it is off and when to turn it on. This is the list, with the reasons that no other entry has.

| Switch | Gains | Off because | Turn it on | Entry |
|---|---|---|---|---|
| `workers.listen` | Checks and clients on other machines | It needs those machines | When one machine is too few | [Workers](measuring-the-line-and-workers.md) |
| `witnesses`, and `--witnesses` for readers | No fork for readers who demand them | Each witness must agree first | Once some have | [Witnesses](outside-witnesses.md) |
| `shared_url` in the policy, and `listen.consortium` | Stock clients outlive an operator | The operators must run one name's DNS | Once they do | [One name](one-name.md), [stepping aside](stepping-aside.md) |
| Draft 9 | Verifiers that have moved on | Go 1.26 cannot parse it | When servers and clients can | [Format 3](format-3.md) |
| `keygen --agent` | A break-in cannot copy the signing key | One more service must be up | In production | [An agent](a-key-in-an-agent.md) |
| `listen.admin`, and `--admin` | Metrics, status and profiles | It has no password | Always, at a private address | |
| `trusted_proxies`, and `--trusted-proxy` | Limits for each client behind a proxy | Anyone can write `X-Forwarded-For` | Behind a proxy | |
| `retain_batches`, and `--retain-batches` | A bound on the log's disk | Entries that all have pruned cannot be audited | If the disk is short, and others keep the log | |
| `allow_ranges`, `http_port`, `https_port` | Sites in a lab | Strangers could aim checks at the operator's network, and any user of a host can listen on another port | Only in a lab | |
| `export --gzip` | 100 bytes an entry, and not 270 | The web server must serve `NAME.gz` as `NAME` | With one that does | |
| `audit --skip-tiles` | Most of a full audit's half hour | Nothing else checks the tiles | Between full audits | [Auditing](auditing-a-dense-log.md) |
| `doctor --quick` | Minutes, on a full disk | It misses damaged data | After a change of configuration | |
| `dns_parallel` | 640 sites in 49 s, and not 1,280 | It breaks hooks that edit a file | For many sites, with a hook that calls an API | [Many sites](renewing-many-sites.md) |
| `--new-key` | A copied key lasts only as long as its certificate | It breaks pins | If nothing pins the key | [Renewal](renewal.md) |
| `proxy --keep-local-redirects` | Redirects to the visitor's own machine | Most such redirects leak the web server's private port | If the site means them | [The bug](../bugs/owners/proxy-passed-on-a-private-port.md) |
| `mtctls.Options.MaxAge` | No trust in an old view | An outage of the log would take sites down | Where a missed revocation is worse | [One dialer](one-dialer.md) |
| `mtctls.Options.StateFile` | A restart is no rollback | A library cannot choose a path | Wherever there is a disk | |

**Not counted as switches.** Flags that choose what a command does or prints: `--all`, `--compromised`, `--contacts`, `--dns-persist`, `--follow`, `--force`, `--json`, `--log-json`, `--long`, `--new`, `--no-wait`, `--notice`, `--offline` and `--standalone`.
Nor are settings that only name a file, an address or a size. The environment turns nothing on: `GOGC` and `GOMEMLIMIT` are Go's own, and replace the product's choice. The build tag `purego` leaves out the assembly.
