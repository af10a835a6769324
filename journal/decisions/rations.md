# Rationing the disk

**Problem.** The limits of [disk-budget](disk-budget.md) did not add up. One address could leave 38 GB of log, 38 GB of outcomes and 75 GB of evidence in a
window, on a machine of 110 GB. A lying door charged nobody, and could have 333 MB stored in each batch. A short disk made everything 16 times dearer, and then
stopped issuance for all. Figures here are arithmetic, or come from the model in `ration/ledger_test.go`. No real disk was filled for two weeks.

## One cost, charged twice

A request costs what it leaves: itself less its proof, 72 bytes of outcome, 48 of entry, and for each name the name twice more and 128 bytes of evidence.
Two names with an RSA-2048 key cost just under 1,000 bytes, so 250,000 an hour are 84 GB a window. The door charges its source, and every operator charges the door.

The operator's charge is at the *hold*. A verdict would be simpler, but then a request with a receipt could be rejected. Worse, a request is checked once, under
the first parcel that has it, so a liar could copy an honest door's request into its own spent share. What others have promised is always validated, and owed.

## A door's share

| Rule | Why not |
|---|---|
| A fixed share that fits the disk | The busiest door of `hard-day` has 35% of the load, 88 MB a batch, and a mass reissue needs three times that |
| A part of the free disk in each batch, with no memory | Two liars decay the free space for everyone. At best they leave each door 0.18 of it a window, so the busiest needs 160 GB free |
| Stop a door once it holds twice what is free | Addresses can push an honest door there in 147 batches, and it is then shut for 189 |
| **A steady rate, and a burst that comes back as it expires** | Chosen |

A door's window is a seventh of `capacity` at 1 KiB, 49 GB, or three times the spare disk if that is less. Two thirds are steady, 98 MB a batch. The cap of 49 GB matters
because one honest hold and two liars' are enough to have a parcel validated, so the honest operator with the largest disk sets the liars' pace.

Liars can show each of five operators other parcels, and take five shares before anyone sees the sum. So a share can go negative. In the model that leaves them less than
behaving would. They can also hold a parcel that no honest operator holds, which a cut then has, and which was validated in spare time for nothing. Its sender is not
authenticated, so those have a small share of their own.

## The disk to buy

| For a window | GB |
|---|---|
| 250,000 usual requests an hour | 84 |
| Two liars' shares, and a fifth more for brief evidence that is as long as it can be | 118 |
| The outcome lines of two lanes full of junk: 2 × 2 chances × 58 bytes × 1,000,000 × 336 | 78 |
| Accounts, before they grow slowly | 24 |
| The write-ahead log: three lanes of 1 GB for six batches | 18 |
| Padded evidence, 24 MiB a batch | 8 |
| Kept free | 3 |

That is 333, and the docs say 350. In the model no honest door is held back there, and 10 GB stay spare. Without the fifth and the padding, 320 GB held and 300 GB slowed the busiest door in
the attack's 317th batch. Notes are shed, and so not counted. Seven doors that take all that they are offered did not fill 20, 110 or 300 GB in three windows.

## A source's allowance

A sixteenth of what the door has left, so the largest stop first. That is at most 48 GB a window through seven doors, where it was 151, and over 25,000 RSA sites an hour at each.

A wrong guess was that "some is always left" is enough. About 110 addresses, one after another, took a door's whole batch with 4,000 requests for long names. So a quarter is given
out only as the period passes, when those have had their part. It now takes about 1,000, each with its first request of 80 kB. The same rule covers `capacity`, of which three
addresses at seven doors could take all.

## Listed keys

Their pool moved from the verdict to the hold: 40 KiB for each door. The door keeps half for domains that have had little, as before, but remembers for 24 batches. So it takes
about 4,000 domains, and not 500, to keep it spent, and the answer is `tryLater` before any receipt. No finite list can do better against enough domains.

Other revocations keep their pool in the verdict. One by a challenge has proved nothing at the door, so there only its address could pay, and about 130 addresses would be enough.

## Evidence and accounts

Past 16 MiB of excess each registered domain has 2 KiB more of whole lines. Brief lines used to count as excess, so long names alone made everyone brief. They now have 64 bytes
and not 128, which is what brings a padded name within its cost.

Accounts never expire, so no window bounds them. Beyond 24 GB a purse refills at a hundredth of its rate: liars fall from 1.4 GB an hour to 14 MB, and a modest door stays full. A restart refills the purses.

## What needs a change to the tally

A liar's own lane is not rationed. Its report names the lane, a lying leader puts that report in the cut, and the tally must give each request in it a line, with the details of
the liar's noes. `Load.Fits` decides which lanes a cut may have, so lowering it at some operators would split them. Pages are hashed whole into the window, so the archive cannot drop a line.
Plain junk is in the table above. With 128 MB of details a lane, kept at both chances, and a parcel for each request, two liars leave about 0.9 GB a batch, and forks can multiply that.
The cure is a tally that gives no line to a request that at most two operators hold. Until then it takes days, the lanes are signed, and the remedy is eviction.
