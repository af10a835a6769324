# Saying truly what workers do

An operator with workers has parts that come and go all day. What should health say when one goes?

| Option | For | Against |
|---|---|---|
| A missing worker is a fault, and `/v1/health` is 503 | One rule | Each rolling upgrade pages, and `lantern status` counts a sound operator as broken. A balancer that probes this URL would drop the workers that are left |
| A state for each worker and role | Exact | A credential says what a worker *may* do, and its file what it does. One that may do both and only serves would be missing for ever |
| One state for each name, with the roles in which it is connected (chosen) | Nothing false | The core cannot know that a role is lacking. `lantern worker doctor` can, since it has the file, and fails then |

The operator has a fault only when a role that it leaves to workers has nobody. Before, a core with no resolver and no
worker said that "its own resolver or network is failing".

A worker's doctor needs the policy and the canary zone, which only the core has. Opening a checking link would get them,
and real work with them. So the core has one more path, which answers with those and its health.

## What real processes showed, and the unit tests had not

- With two workers `/metrics` had no worker's series. The helper that adds a label replaced the earlier one, so two
  series were the same. The test had one worker. The drill now has two.
- A worker with `allow_ranges` made its operator validate private addresses, and neither health nor any log said so.

By reading: one damaged `.crt` kept the core from starting, and while it ran, took that worker off the list, so that nobody
missed it. It now stays on the list, as missing.

A worker stopped with SIGSTOP was missing when looked at 4.2 s later, and `ok` 1 s after SIGCONT. Of 24 variants of `worker.toml` and 11
of a credential (other line ends, encodings and spellings), none was misread. Seven were refused, rightly.

The units pass `systemd-analyze verify`, with exposures of 1.7 (core) and 2.0 (worker). They were not run under systemd.
