# Adoption, from the manual alone

Someone who wrote none of it followed the manual as a site, a provider, an operator and a monitor would. The programs were those of 04cc2a62, against `lantern-lab up` with a period of a minute, on two cores.

## What worked

| Subject | Tried |
|---|---|
| The proxy | Its page's four steps. RSA and ECDSA chains, certbot's links and a renewal behind them, HTTP/2, TLS 1.2, a 30 MB upload, an answer that takes 80 s, and a WebSocket that is idle for 150 s. 21 layouts of files, good and damaged, and removed sites |
| Its visitors | curl, and Chromium with no profile or an old one, got the ordinary certificate. `mtctls/dial`, and Chromium with a fresh profile, got the compact form. All loaded the page |
| A stolen key | Seven sites behind the proxy, killed twice and resumed with the same new keys. A key of the owner's, a certbot site, `dns-persist-01`, and `instant = false`. `lantern verify` then refused an old certificate, under each policy |
| A provider | `dns-persist-01` natively, with a wildcard, a parent's record and a past `persistUntil`. Bindings with certbot and lego, which shared one limit, and a wrong name and key. `dns_parallel` for five sites |
| One URL | certbot and lego renewed with their operator killed, and no folder copied. A TCP forwarder, moved by hand, stood for the shared name |
| An operator | Refusing a domain and an account, at one operator and at three. Raising a customer's limit. 18 odd configurations, of which 14 were refused with the cause. The last day, at an operator and a mirror |
| A monitor | A webhook and a program. A surprise outlasted a failing hook and a kill. Bad hooks, keys files and state |
| Units | `systemd-analyze verify` passes those of the proxy, the watch and the timer. None was started |

Other spellings of `ordinary.pem`, a keys file and `renewal.toml`, such as with a byte order mark or CRLF, read as clean ones do. Three forms of `renewal.toml` that are not TOML were refused.

## Fixed

- [The proxy passed over three kinds of file](../bugs/owners/proxy-passes-over-ordinary-files.md).
- [A refusal was blamed on the site](../bugs/acme/refusal-blamed-on-the-site.md).
- [The printed record covered no wildcard](../bugs/owners/printed-record-covers-no-wildcard.md).
- The help of `watch` gave 2 for a hook that fails. A surprise comes first, so it is mostly 1.
- The manual lacked `dns_persist`, the shared account that a provider needs, the new record after a theft, the meaning of `CAA-IDENTITY`, and that Chromium refuses `.test`.

## Left

- An ordinary certificate named `cert.pem` serves until the first `lantern request`, and then no more. The known issues have it.
- The proxy says nothing of a folder that has only `site.crt` and `site.key`, or of a misspelt `ordinary`. `lantern renew` reports the second. `--to` takes the port 99999.
- A first `--dns-persist` prints its record and asks at once, so it always fails. `--account` cannot read certbot's key, which is JSON.
- A record that ends in `;` is refused as "not written as a CAA issue value is", which does not say where.
- `[[refuse]]` wants Punycode, where an owner's commands take Unicode. An override's `source` with no `/` gets Go's own error.
- An override for `www.x.test` is taken, though limits are kept by registered domain. The check knows no test suffix.
- The status page showed 23 rejections for about eight failed commands, since each door counts its own. It says so.

## Aims that are not met

The figures are their authors', and were not measured again.

| Aim | State |
|---|---|
| 20,000 stolen keys in five minutes | [About 15 minutes](../decisions/stolen-keys.md) on two shared cores. The keys were acknowledged in 85 s |
| Both forms of `dns-persist-01`, with a stock client | `accounturi` is refused on purpose. lego 5 works only with a second record, from `lantern` |
| 20,000 sites start in a second | [The first is served in 0.3 s](../decisions/ordinary-certificates.md), and all are read in 2.5 to 2.8 s |

## Not tried

Any of it at scale, or under load. Traefik, Apache, `crypto/tls` as a visitor and `dns-persist-01` through ACME, which have drills. A client that moves between a name's addresses by itself. A status page that is a day old.
