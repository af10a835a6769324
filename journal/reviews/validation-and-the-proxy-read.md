# The validator's changes and the proxy, read

A reading of what changed between 57a8f0d8 and 81b42321, by one who wrote neither. Only the first finding was run. None gives a certificate to a wrong owner.

## Validation

| Finding | State |
|---|---|
| [A refusal at finalize blamed the CSR](../bugs/acme/a-refusal-blames-the-csr.md) | Fixed |
| A `dns-persist-01` challenge still has the older draft's `issuer-domain-names`, but the record that such a client writes never passes. Its error says what to write | Noted |
| An account that is refused by its URL, and has changed its key, can still finalize an order that it made with the new key and had validated before | Noted |
| A glance that was queued before its host was paced still visits it, and a 429 to a glance paces nothing. It has four sockets for a host at most | Noted |
| An RSA key that a worker passed is remembered after that worker is dropped | Noted |

## The proxy and the selector

| Finding | State |
|---|---|
| The web server sees every visitor come from loopback, so pages that it keeps for its own machine, such as Apache's `/server-status`, become public | The manual now says so |
| Any other CA's certificate in a site's folder counts as its ordinary one, a self-signed or staging one too. `Watch` used to ignore such a file, and now prefers it for clients that announce nothing | Noted |
| A challenge for a host with no certificate yet gets 421, so the web server's own ACME client cannot get a first one | The manual now says so |
| `X-Real-IP`, and an upgrade to h2c, pass through as the visitor sent them | Noted |
