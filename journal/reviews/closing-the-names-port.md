# Closing the name's port, read and tried

A second reader's check of [an overload that ends](../decisions/an-overload-that-ends.md). The runs had six cores, on a machine with a load of 30 to 60. Each ran once, unless it says otherwise.

## Found and fixed

| Bug | Shown by |
|---|---|
| **A door could shed for good.** Its last look at the queue could leave the signal set, if the listener was short of room. The port then took nobody, so only a queue at the operator's own URL could clear that. The code is older than the closing of the port | `TestADoorStopsSheddingWhenNobodyWaits`. No real process was seen to do it |
| **One address could make a door shed,** by filling the listener with held calls. That is now no reason while the queue has over 16 calls for each that a new address must wait for | `TestOneAddressCannotMakeADoorShed` |
| A refused registration counted as an order under way for 5 s, and such calls have no limit | `TestARefusedRegistrationTakesNoRoomFromOrders` |

On real processes, one address sent 500 registrations a second to a door with one core, for 75 s. Before, the name's listener stopped accepting for 8 s, and the directory took up to 6.8 s. The port did not close.
Now it never stops, and the directory takes up to 0.09 s. Some hundreds of addresses can still make a door shed.

## Tried

| | The name's ports |
|---|---|
| Three operators down for 70 s, at 20 orders a second | The other four stayed open, and gave the true reason |
| Three halted for 55 s, at 50 a second | All stayed open, and gave the true reason |
| All seven disks 1.5 s slow, for 55 s | Three closed for up to 3 s, and opened again |
| `ci/acme-overload-lasting` with a worker each, four runs | In one, all five were closed at once for some seconds, and in another two closed. All opened again. In the other two the operators nearly kept up. No violation, and a p99 of 3 s afterwards |
| The same with no workers, after the fixes | All five were closed at once for about 20 s, and opened again. No violation, and a p99 of 9.5 s afterwards |
| `ci/waiting-crowd`, `ci/quorum-lost` | Both pass, before the fixes |

## Only read

- All doors can close at once in a true overload, since none asks its peers. The DNS then lists them all, as it does whenever fewer than three are healthy.
- Socket activation has no part in it: the name's addresses are never inherited. A worker that loses its core forgets that this was busy.
- A peer cannot set the signal. It was not tried whether liars can slow a door's orders enough to set it.
- A connection that is kept with no reserved place is still paid for, and can be cut off. Its next POST can race with that, but its client could not have connected again.
- A user agent that claims to have one call goes first only once for each address in the queue, within its rank, and in the first minute. It gives up its repeats for that.
- lego's and dehydrated's held challenge calls last 3 s at most, and replace a poll. Their cost in an overload was not measured.

## The changed tests

- `TestShortLivedRequestsHaveTurnsAsOthersFinish` still wants an exact count. The 63 in place of 22 is the new floor, which is meant. `ci/cpu-collapse` guards its cost, with a bound that went from 5% to 3%.
- The overloaded door may have 12 s under way, which is the new design. Its queue's bound fell from 22 s to 18 s, so the sum is the same.
- Without `known_shortfall`, the judge is stricter, and **`ci/idle-burst` misses its 700 here.** Beside another scenario it issued 617 and 610, and a81975a7 305. Alone it issued 55 and 594.
  The run with 55 also had 612 lapses, where 160 are allowed. We did not find why; the new floor, which gives more turns, is the first suspect. Its requests are native, so the fixes above have no part in it.

## Left open

- **Closing the port resets some clients,** and those try no other address. In one run, 83 were reset and 14 refused. The resets came up to 8 s after the port had closed, so we think that a full queue had dropped their handshakes' last packets. There is no test for it.
- An order that needs a new nonce can still fail. To give the door's own URL for nonces would tie Caddy and Traefik to that door for months, since they keep the directory.
