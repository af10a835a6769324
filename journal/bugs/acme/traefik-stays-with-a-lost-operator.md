# With the consortium's URL, Traefik does not renew once its first operator is lost

**Found by** a model-run test of stock clients. With six operators healthy, every renewal dialled the lost one. Caddy's new sites failed alike. Traefik also made a new account at each start.

**Cause.** The consortium's directory has one door's own URLs, and these two keep a directory. Traefik drops an account that has no email, or whose URL has another host than its directory.

**A first step.** The recipe has an email. With an operator's own URL, three starts now make one account, and made three.

**What failed.** These two clients were given `newNonce`, `newOrder` and, for Traefik, `newAccount` under the name that they had asked for. A door that could not take orders redirected those calls.
The real Traefik and Caddy then outlived their operator, with one account. A second model-run test found that it broke commoner cases:

| The name leads to | With the cure |
|---|---|
| A door that is cut off, or has not started | 503. Today's directory names another door |
| A door of `3e43c57d`, in an upgrade | 401 |
| Each door in turn, with no fault | 68 `badNonce` for 20 sites, since a client has one store of nonces. All were issued |

More redirects might mend the first row, but not the others. It also rested on `Host`, which a proxy can rewrite. It was undone.

**Fixed** by [the consortium's name](../../decisions/one-name.md). The name is in the policy, so nothing rests on `Host`, and any door takes any nonce. `TestAKeptDirectoryOutlivesItsDoor` shows it.

**Cost.** None.
