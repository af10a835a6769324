# Installing a client's whole store

A provider with 2,000 sites in Caddy, lego or certbot needed 2,000 runs of `lantern install`, and another for each new customer.

| Option | Verdict |
|---|---|
| The proxy reads the store itself | No. It would need the client's keys and a place for the compact forms, and nginx's users would gain nothing |
| A reader for each client's layout | No. Files are paired by public key instead, so an unknown client works too |
| `install --store` writes each site's settings, and the renewal's own code does the rest | **Chosen.** There is still one rule for what is served, and one reload for all |

- **certbot keeps every past version.** The first draft preferred links only among copies of one certificate. A site that dropped a name then kept its directory for the old certificate, which still had that name. Now a folder that links lead into counts only through them.
- **A site that leaves is moved, and never deleted,** since its directory may have an ordinary certificate. A half-written file, a folder that cannot be read and an empty mount remove nothing.

`TestRenewMany -sites 2000`, on three cores of a machine at twice its load: the first pass took 16 s, and a second, with nothing new, 14 s. `lantern renew` took 6 s over as many. That store has about ten files for each site, most of them standalone certificates.
With `--follow` a file is read again only when it has changed, and each site is visited once a period.
