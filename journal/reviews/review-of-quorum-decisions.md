# A second reading of amendments, revocation and ACME

Amendments, revocation and the rebuilt ACME were new, and each had been tested only by its author. They were read again, with four questions.
Can anybody without the right revoke? Does a retired key count later? Is the tally still the same everywhere? Can a lying front door get a
certificate that the client did not ask for?

## Two holes

Each was shown by a test before its fix. Both were between two parts that were right by themselves.

| Hole | Why nothing had caught it | Fix |
|---|---|---|
| **One operator could revoke a certificate.** An ACME client's revocation has no date. Once its certificate had expired, a liar could send it again in a list with any later entry for the same key. With a format 1 certificate it need not even wait. | The proof's check wanted the signed index to be in the list. The verdict dropped expired indexes, and checked the rest. Neither tied the rest to the signed one, and their tests were apart. | The signed certificate must be live, and the rest of the list its own. |
| **A retired key still made its operator say yes.** The key of ACME passes came from the old key file for as long as both were configured, which the runbook kept up for a day. With a forged pass an operator checks nothing, and signs with its new keys. Two liars and three such rotations were a quorum. | Voiding looks at who signed a verdict, and this one is honestly signed. The simulation of orders has no rotations. | Passes rest on the newest keys from the restart that loads them, which is before the amendment. |

The second could also have been closed by taking the old secret for orders dated before the change. But the forger picks the date, so the retired key
would have stayed good for a `lifetime`. The price of the fix is an order that was passed before that restart, at an operator that also loses its disk.

## What held

- The tally's new inputs are the same everywhere. The lists that it reads follow from the policy alone, and holders are counted from the cut.
- A door cannot change an order's key or names. The finalize request signs the order's ID and the CSR, and every operator checks both. So
  neither the client's request for a challenge nor the CSR's own signature is needed for that.
- No way was found to make a reader take an amendment without its signed window, or go back from one.

## The checks themselves

- The checker's reader of amendments let a retired key or cosigner ID return, and took proofs that were not due. It now refuses both.
- A run's record has no revocations, so only the lab's judge tests them, with Lantern's own client. A client and a list parser were therefore written from
  `docs/` alone. They sent 60 rightful revocations and 60 wrongful ones under load, while operators were killed two at a time and one of each pair
  lost its disk. Each rightful one was listed in time, and nothing else was. That client is not kept: the lasting cure is to put revocations in the record.
- Ignoring a bad inner signature in a key change failed no test of ACME. The guard is there.

## Left as it is

A lying door can give a stock client a certificate that counts the door's own withheld signature. It does not verify. That happened to 10 of 840 orders with two
liars, and to 1 of 1,200 with one. A stock client verifies nothing, so only its choice of door protects it.
