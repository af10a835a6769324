# An early copy of a key file can sign for a second log

A limit of the threat model: no check by the operator can cure it.

**Found by** a review of format 2. A key file names its log from its first signature on. A copy from before that names none, and signs for a consortium that is founded again with the same keys.

**Why it cannot be cured.** Take two runs. In one, a key lies unused until policy B is founded. In the other it is copied, signs for policy A, and is lost with its machine,
and the copy is given B. The operator then has the same files, clock and peers in both. It must sign in the first, or no consortium could be founded, and so it signs in the second.
The only way out is a key that names its policy from birth, and a policy's hash covers that key and six others that are made elsewhere.

| Option | Why not |
|---|---|
| Keep the record in a second file, or give `keygen` a token that the first signature uses up | It passes the test, which puts back only the key file. A copy of the folder, or a new machine, defeats it |
| Bind the key to the CA's ID at `keygen` | Two logs conflict only if they have the same ID |
| Bind it to the start time too | Two policies can share that, and every script that calls `keygen` would break |
| Let a key that names no log lapse some weeks after its birth | It narrows the gap, and locks out a founding that is late and an operator whose only copy is early |
| Derive the signing key from the policy's hash | The policy lists the public key |
| Ask the peers at a founding whether they know the key, by a new message | The second log's peers may never have heard of the first |

It takes an operator who sends an old `operator.toml` to a second founding, and starts from the early copy. The operator's guide says to renew the offline copy after the first window.

**Test.** `TestAnEarlyCopyOfAKeyCanSignForASecondLog`.
