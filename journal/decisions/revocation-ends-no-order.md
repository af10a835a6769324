# Revocation ends certificates, and never orders

**Problem.** An order's entry can be revoked while it lacks a signature. We called such an order `invalid`. But the last signature can come at any time, and the log does not record which came first.
So operators saw different orders of events, and [four rounds of fixes](../bugs/acme/revoked-order-turned-valid.md) grew into bars, leanings and votes. Two faults were left, each with a test that showed it:
an `invalid` order turned `valid` after three lost disks, and a three-to-two split left an order `processing` with five operators up.

| Option | Why, or why not |
|---|---|
| More rounds of votes | That is a second consensus, with its own recovery |
| Record the order's end in a slice | Sound, but it adds a kind of item and a rule to `apply` for a race that needs an owner to revoke within seconds of ordering |
| **Do not decide the race** | Chosen. The certificate is revoked whichever way the order ends, so nobody gains by the answer |

An entered order is `processing` until it has its certificate or expires. Meanwhile its `error` names the revocation, so an owner who looks learns the reason when its poll's hold of 20 s ends.
The status is now one pure function of the order and the log, `Order.Status`, which the simulator can call too. The revocation is not among its inputs.

**Gain.** About 330 lines, five kinds of message and three stored parts are gone. A poll of a revoked order asks no peer, and needs no quorum. A finalize no longer writes a byte to say that it was answered.

**Cost.** A stock client whose short entry is revoked polls until it gives up, where it got `invalid`.

**Old data.** An order that an earlier release failed so stays `invalid` at each operator that stored the failure, or a vote for it. One that stored neither goes by the log.

**Tests.** Ten tests demanded `invalid`, or tested the votes. `TestNoStatusOfARevokedOrderIsTakenBack` gives each operator the revocation and the last signature in its own time, and then takes all seven disks in turn.
