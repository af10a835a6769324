# A stock client's renewal must not take a site down

**The problem.** `certbot renew` overwrites the certificate, and the server presents the new one at its next reload. A browser has not heard of that
batch, so the site fails with `ERR_CERT_AUTHORITY_INVALID` until it has. `lantern renew` had solved this for its own sites, by keeping every live
certificate and moving `server.pem` on after 25 hours. No stock client verifies what it gets, either.

| Option | Why not |
|---|---|
| Hand out the standalone form through ACME | Chromium cannot check it: that would take a CA key |
| Hold the order for a day | Most clients give up within hours, and a first certificate would wait too |
| A deploy hook for each client | Six recipes, and something must still run a day later |
| **The existing timer reads the client's files** | Chosen. It needs one command and no hook, and the choice of what to serve stays in one function |

`lantern install` records two paths and the names. The names matter: anyone can have any public key certified for a name of their own, so a lying door
could hand back a certificate that verifies and fits the key. An extra name must not hurry the switch, as it does for a site that asked for one.

Caddy orders and serves by itself, and at first seemed beyond help. With `auto_https ignore_loaded_certs` it goes on ordering, and serves only the loaded file.

**A sibling.** With no certificate yet a day old, `server.pem` went to the newest. So a site that was renewed on its first day broke in the same way, under
`lantern renew` too. It now stays with the oldest.

**Seen** with certbot and Chromium 156, at a period of 2 s: after both had renewed, one profile opened the installed site and refused the site that served
certbot's own files. A profile under `heads --follow` then opened the new certificate.

**Not solved.** Chromium reads the profile when it starts, and no way to make it read again was tried. It must be restarted once a day.
