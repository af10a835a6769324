# The cosigning key behind an ssh-agent

## The problem

The key that signs heads was a plain file that the network-facing process could read. Someone who tried to found a consortium from the manual stopped there.

## The options

| Option | Verdict |
|---|---|
| PKCS#11 in the operator | It needs cgo, and no release of SoftHSM has ML-DSA, so nothing could test it |
| A signer protocol of our own | Nothing else would speak it |
| The ssh-agent protocol | **Chosen.** Witnesses and logs use it, `liteagent` serves ML-DSA-44, and the client is a library that we already have |

A signature takes 123 µs from the file, and 437 µs through an agent in the same process, with a new connection and a verification for each (`BenchmarkSign`, a busy machine).
A slice takes three, so a kept connection would save under a millisecond a second, and would need code to reconnect.

**The socket is named in the key file,** and not in `config.toml`. So `amend sign`, `revoke sign` and `next_keys` needed no flag and no change.

## What the first design missed

- **`keygen` no longer always makes a new key.** Run twice against one agent, it would give a key that has signed a second file, which names no log. That is the accident of founding again after a rehearsal.
  An agent has no place for a note, and a note beside its socket would vanish with `/run`. So `keygen` keeps one in the user's configuration folder. Another user or machine does not see it: the same limit as an early copy of a key file.
- **A failed signature closed the core for only a second.** It then opened, endorsed and voted again, and failed again, so entries kept naming a validator that would not sign.
  Now the core opens only once the agent has signed a random message. The first drill passed without that check. It now watches a peer's view for four seconds, and fails without it.
- Only the key in force is checked, so an agent may drop a retired key while the configuration still names it.

## Not done

No real HSM was tried, and `deploy/lantern-agent.service` has not run under systemd. An idle operator finds a dead agent only at its next slice or close. The peer key stays in the file: it signs each vote and handshake.
