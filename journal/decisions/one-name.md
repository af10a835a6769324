# One name, and nonces that any door takes

**The problem.** Caddy and Traefik keep a directory for hours or months, and each URL in it named one door. [An earlier cure](../bugs/acme/traefik-stays-with-a-lost-operator.md) failed on `Host` and on nonces: 68 `badNonce` for 20 sites.

## The name

It is `shared_url` in the policy, so all doors and all CAA checks agree on it. A policy without one hashes as before. An amendment with one starts with `54`.

A door knows that a signed call came by the name from the `url` that the client signed, and the directory goes by its path. `Host` decides only the `index` link, so a proxy that rewrites it breaks nothing.
Calls about an order are refused under the name, since each would then be good at seven doors for no gain.

A removed operator's URLs count as the name does, and for orders too, from the first batch without it. No setting names the survivor, because DNS already does.

A binding that a door cannot verify is ignored under the name, even if the door has a customer of that name. The design said only an unknown customer. But two operators may both call a provider `bighost`, with different keys, and the other would refuse its registration.

## Nonces

A nonce is a date and 16 random bytes. Nothing authenticates it, since the client signs it and a made-up one gains nothing. That deleted the encrypted counter, its saved file, the token in `/dev/shm`, the table of other doors' nonces, and the workers' whole record of spent and lost calls.

What each call needed:

| Call | Danger | Cure |
|---|---|---|
| New order | A second order, and a second charge. A draft placed again would wipe the first one's challenges | The salt is a MAC of the call, and the door looks the order up first |
| The same | A MAC of the body fails: anyone can respell the JSON, or negate an ECDSA signature | It covers the account, nonce, URL and payload |
| The same | The salt has the newest window's hash, so a repeat after a close had another ID | The door also looks under the window before. A table of recent calls would have 3.6 million entries at 3,000 orders a second |
| New account | certbot exits at a 200, and repeats that overlap were each counted to the customer | Repeats take turns, and the door remembers for three minutes that a call has acted |
| The same | One with an unfit key could be charged to its customer without end | Only the first is. The rest count against their source |
| Revocation, deactivation | The repeat of a lost answer was an error. Workers had kept the answer | The same three minutes |
| Challenge, finalize, contacts, key change | None: each already went by the state, or by the nonce's date | Tests |

**A wrong guess.** The design took one order at each door to be harmless. But a liar can answer `badNonce`, and lego and Caddy then sign ten more calls. With a seventh of a provider's traffic, it could charge each other door ten sevenths of all that provider's orders.

| Option | Verdict |
|---|---|
| Authenticate nonces, and charge the account only for a door's own | The liar hands out other doors' nonces, and an owner escapes its limit with a made-up one |
| Charge the account only at finalize | Nothing would bound a provider's unfinished orders |
| Charge a call under the name to its account and address, and the account as a whole at finalize | **Chosen.** Domains were already counted so |

It has two costs. An account with many addresses can have more unfinished orders, and so more of the disk. And a finalize can now get 429 for the account's limit.
