# How a reader follows amendments

## The problem

The policy file was the one thing that a reader had to trust, and about sixty places asked it who the operators are. Released
programs fetch `/v1/view`, call `window.ParseView(p, …)` and `Verifier.Update`, and save `Verifier.View()`. They had to keep
working through a change of members, with the founding file and no new call.

## Where the knowledge lives

| Option | For | Against |
|---|---|---|
| A growing list inside the one `*Policy` that everyone holds | No caller changes | Hidden shared state. Seven simulated operators in one process would learn from each other, and a forked source could write to what the verifier trusts |
| A chain type that every function takes | Explicit | Breaks every released signature, and a program that only passes views along stops at the first amendment |
| **Immutable policies that know their predecessors, and windows that carry their proof** | Released calls follow by themselves. A saved view is still the verifier's whole state | A whole view grows by one record for each amendment |

The first two were weighed on paper only. With the third, a `window.Chain` can be made only by checking records from the founding
policy, and hangs on a window in an unexported field. A function that is given a policy and a window uses the chain only if that
extends the policy, so a reader never goes back. The cost, from `go test -bench ViewWithAmendments ./verify` on a busy machine: a
record is 60,245 bytes with a full window and seven signatures, and a first view with ten amendments is encoded, parsed and verified in 34 ms.
Hourly updates carry no records: a reader fetches one when a window names a policy that it lacks.

## What a window names

The plan had a window hold "the hash of an amendment that is on its way". That fails in one of two ways:

- If only window n has it, an operator or a reader that is handed n + 1 cannot see that n + 2 has other signers.
- If n and n + 1 both have it, a mirror can offer n + 1 as the window that recorded it, and the evicted get one more batch.

So both windows name the hash of the *next policy*, which covers its predecessor, the amendment and its first batch. Either window
then proves the same thing. It also lets two windows alone show an amendment that was undone or never announced.

Approvals alone prove nothing to a reader: five honest operators may approve two amendments of one policy, and only the log picks.
For the same reason a verifier does not take window n until it has the amendment. If it did, it would go on accepting
standalone certificates of batch n + 2 by keys that the window in its hand says are withdrawn.

## A refusal hid a fork

At first a window under a replaced policy was simply invalid. That was safe, and a step back: two quorums that parted before an
amendment used to be reported as a fork, and from the amendment on one side only looked like a source serving garbage. Now a reader
that gets such a window reads that source's view as a reader with no amendments would. If it has a quorum there, it is kept as evidence.

## Smaller choices

- **An amendment is a difference**, with no room for the values that never change. A whole policy would be 10 kB more each time,
  and would need a rule where there is now no field.
- **The amended policy file keeps the signatures.** Leaving them out makes it a tenth of the size, since the file is trusted. But
  people compare files by the founding hash, and anyone could then append operators to a file with the right hash.
  Its table is read by hand: at about 20 kB each, some fifty amendments would pass the TOML reader's 1 MiB, and no operator could start.
- **An amendment's file carries the earlier ones**, so an offline signer needs only the founding file. A false history
  in it gains nothing, since the signature is then on a policy that never existed.
- **A rotated key counts as a changed seat**, but not as a newcomer. With two seats empty, a stolen key can still be replaced.
- **A failed standalone certificate far ahead of the view** may be by keys not heard of yet. The first try reported it as
  "window too old", and four test vectors rightly objected. It is invalid, and `NeedsView` is true as well.
- **An owner's client asks about amendments only after bad news**: a receipt that fails, a refusal, a rejection. Asking first would add
  250,000 calls an hour to learn nothing.
- **Retired front doors still count in a CAA `accounturi`.** The URL holds the account's thumbprint, so it means the same key, and
  dropping it would refuse good renewals on the day that an operator leaves.
