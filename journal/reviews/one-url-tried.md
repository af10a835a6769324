# The promises of one URL, tried

Seven real operators ran with HTTPS, beside certbot 2.1, lego 4.9, dehydrated 0.7, Caddy 2.6 and mod_md, on four busy cores. A hosts file stood for the name's DNS, and followed a check of `/acme/health` every 3 s. Each case ran once.

## Broken, and mended

| Promise | What happened | Now |
|---|---|---|
| Behind a proxy, clients move when the DNS does | HAProxy keeps its clients' connections, so the 307 to the same URL came back to the same door. lego stopped after ten redirects, and certbot and a running Caddy got nothing. At a planned stop lego was sent round until the door had gone. dae14858 named another door in its directory | A call that comes back gets a 307 to a door that serves. In the same runs all three got certificates, in 5 to 11 s. So they do if the DNS never drops the door |
| mod_md follows a 307 | It does not. It failed six times in a row at a door that had stepped aside | Its directory names a door that serves. A wrong guess was that its account must stay under the name: when the account's door refuses, it registers the same key at another |
| Every call is harmless to repeat | In rolling restarts, certbot once ended with `ConflictError`. That is its answer to a 200 for a new account, which a second door gives if the call has no contacts | certbot always gets 201. It registers only keys that it has just made |
| New orders move when a disk fails | A door that has just run short of disk gave 429, for the seconds before it may step aside | That order gets a 307 to a door that serves, and 30 of 30 runs of lego succeeded across that moment. dehydrated follows none, and still gets the 429 if it has read the directory by then |

[Stepping aside](../decisions/stepping-aside.md) at first rejected a redirect to another door, since the signed URL is then not the one that the call is sent to. Doors never compared the two, and nothing else moves a client behind a proxy.
The first redirect still leads to the name. A door that is cut off only remembers who served, and the DNS knows better. A call that arrives at a door's own URL is not sent on, or doors that are all cut off would pass it round.
The door notes redirected calls in a table of fixed size, since anyone can send them unsigned.

`TestADoorThatHasSteppedAsideKeepsNoClientAndGivesNoneToOneDoorForGood` demanded the door to which the DNS moves. It now demands any door but the one that has stepped aside.
`TestARepeatedRegistrationSaysWhetherItMadeTheAccount` demanded 200 for a second registration by certbot. It now demands 201 for certbot, and 200 for the others.

## Broken, and now stated in the manual

- With all seven cut from each other for 15 s, every address of the name refused, and three of three new clients failed at once. The manual promised a true reason. A door cannot tell this from its own cut. Since fixed: a door that is cut off fails its health check and redirects, but goes on listening (`TestStockClientsOutwaitACutBetweenAllOperators`). With three operators paused for 15 s, all three clients were served.
- The manual's `listen.public` does not start under the shipped `lantern.socket`. The error names the cause.
- A Caddy that runs through the amendment keeps its old directory, and failed when that door died.
- dehydrated's `--account` and `--deactivate` call the door where it registered.

## Kept

| Case | Result |
|---|---|
| Folders of certbot, lego and dehydrated from dae14858, for the name and for an operator's own directory, each with a CAA `accounturi` | All renewed after the upgrade, and after the name's amendment. lego also ordered throughout the handover |
| `accounturi` under the name, for old and new accounts, with the first door dead | Issued. Another account's URL was refused |
| certbot's `update_account`, `revoke` and `unregister`, with its account's door dead | All worked |
| A binding under the name, which one door gave and another has with a different key | lego got a certificate at each of the seven |
| Four rolling restarts, one of two doors, with addresses for the name, and with a kept socket | 37 of 37, and 36 of 37 with the `ConflictError` above, and then 37 of 37. A running Caddy got every site |
| A door cut seven times for 1.5 to 4.5 s, in both settings | 74 of 74 |
| A full disk and a silent resolver at two doors, for 85 s | Both stepped aside and came back. The watchdog's signs never paused for 2 s. An order under way at the full disk waited, which is a known issue |
| A second signal, and a stop without a quorum | It ends at once, and after the DNS's 10 s |
| Clocks 15 minutes off either way, syncs of 3 s, and a twentieth of a CPU, in the lab | 700 of 700 at the first try |
| A removed operator's host name, taken over | certbot, lego and dehydrated ordered at its directory. mod_md gave up its open order there, and got a certificate. Before the removal, the survivor refused its poll |
| The three old scripts | A cut-off door names no dead one, and a restart in a burst loses no finalize. Orders that are open at a door that dies are still lost, as the manual says. These ran without a `shared_url` |

The program's second start, for its timers' slack, kept the inherited socket and the watchdog's in all these runs.

Not tried: real systemd, a core that really hangs, a disk that hangs, Traefik and acme.sh.
