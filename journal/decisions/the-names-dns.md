# The name's DNS

**The problem.** Only a refused connection moves a stock client cheaply. A machine that is gone costs certbot 45 s and dehydrated 135 s, so the consortium's name needs a DNS server that checks each door.
The manual said so, and gave no recipe. Nobody had run real clients against such a name, and the lab's owners used a model of it.

**The choice.** [deploy/gdnsd](../../deploy/gdnsd), which [the manual](../../docs/operators/one-url.md) describes. The lab's model has the same numbers.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| The check | curl, through gdnsd's `extmon` | gdnsd's own HTTP check has no TLS. Its TCP check passes a hung process, and a door behind a proxy that has stepped aside |
| Its pace | Every 3 s, 2 s to answer, out after one failure | The model's earlier 2 s, 1 s and two failures. A check is three round trips, so 1 s would drop doors that are 300 ms away. Two failures at 3 s would outlast the 10 s of notice that a stopping door gives. The worst case is 5 s and the TTL in both; one lost check now drops a good door for 6 s |
| When many fail | All are listed once fewer than three of seven pass | Only when none passes, as the model had it: two liars could be left with the name. gdnsd's default of four: with two dead and two busy, it would list the dead again |
| IPv6 | One of three groups for each answer | All seven: clients sort them, and always take the same. One address: a client with only IPv6 has no second when that door steps aside |

## The lab

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Serving workers | Each has a listener for the name, and the DNS lists them all. An order's own URLs go through its door's balancer | The name behind the balancer. It would hide a worker's death, but also the refusal that moves clients. It has not been modelled |
| The balancer, when a client's own time runs out | It sends the call nowhere else | As before, it would have given a client its patience once for each worker |
| Native owners and `prompt`, in a run with one name | Left out of `first_try`, as each is counted | Counted: they know every door, and would flatter it |
| An event that waits for a step | Excuses nothing. A power cut must have a time | Owners on other machines cannot know when it struck |
| `lantern-lab up` | The lab listens at the name's port, and joins each connection to the first door of the model's answer that takes it | A real name needs root, or a resolver setting for each client. An HTTP proxy would keep clients' connections open when a door closes them |

## The drill

`TestOneURL` gives itself the recipe's addresses and ports in its own namespaces, so gdnsd reads the shipped files but for two folders. Unbound caches before it.
In each of seven rounds one more operator is killed, the one before it stays down, and six clients each order and renew at once, without waiting for the DNS.
Before the directory's URLs moved under the name, it failed in the first round: the running Caddy and Traefik had kept the dead door.

- **The kills come between orders.** A crash may cost the orders that are open at its door, and `one-name.toml` counts those. A killed process also refuses, so the clients do not need the DNS here. The drill checks its answers apart, also for doors that hang.
- **Traefik renews at most once a minute.** In CI it gets a new site in every round, and renews in one or two. The long form waits for it in all seven.
- **mod_md is reloaded** to take up each certificate, as in production. It keeps no directory anyway.
- **A wrong guess:** that one order above the account's limit proves an override. Such an order takes the whole allowance, and passes. The provider now makes two at each door.
- The long form first failed by its own fault. It dialled a restarted door's address for the name 74 ms after that door's health check had passed, and the listener follows within 100 ms.
