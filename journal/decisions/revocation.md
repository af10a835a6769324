# Deciding revocations

The list's format and its readers are in [revocation-lists.md](revocation-lists.md). This is about how a list comes to be.

## One path

A revocation is a `request.Request` with one more field, which its ID covers. Parcels, holds, receipts, verdicts, the status call, the archive
and the client's failover then serve it unchanged. The rule that matters most, that only a key's
own signature or a quorum can list it, is in `Request.Check`: a parcel that breaks it does not parse, so no count of yeses can get round it.

## What the tally may know

The tally must reject listed keys, and must cover all of a request's entries, and it is a pure function of the outcome lists. Three ways were weighed, on paper.

| Option | Against it |
|---|---|
| Give the tally the live revocation lists, from the log | An operator that has skipped ahead could not tally until its log had copied up to 336 of them. The close would depend on a second store |
| Carry all live keys, and the links between a request's entries, in each outcome list | Owners choose how many keys there are, and one dead operator makes a batch's worth of links. Each list would repeat 14 days of both |
| Split the time: verdicts answer for old batches, the tally for the lists that it keeps | Two places hold one rule, and they must meet exactly |

The third was built. A verdict on a request of batch t covers batches up to t-2, which any operator that holds the request has decided. The tally reads t-1
onwards, and its history reaches that at the request's last chance. Both sides get the line from `tally.FirstUnseen`. The simulator's operators know nothing
newer than they must: in 5,000 seeds the tally alone rejected 2,485 listed keys, and added 79 entries.

The first plan put a batch's keys in the list's header. A header is one message, so that needed a cap of about 100,000 keys, and a cap is a way to keep others'
keys from being listed. They are now pages with no lines, which the existing code stores, fetches and archives.

## A certificate does not name its request

The owner signs an index, and the request's other entries may be five batches away on either side. Taking every nearby entry with the same key and names would be simple,
and would revoke the replacement that the owner has just got for a superseded certificate. It is used only for format 1, which has no better record.

So the revocation names the request, its *origin*, and the entries so far. The client asks for those, and believes f+1 operators. Letting the front door fill them in outside
the ID was rejected: verdicts are by ID, so one yes would stand for two different lists. For ACME the door does fill them in, inside the ID, and every operator checks them.

The account comes from the outcome archive, which already kept each request, checkable against its ID, and fetched what it lacked. Its 7 days became the window's 14. That
doubles its disk, to 20 to 60 GB. A table of account hashes would be 3 GB, but could not be checked without the requests. There is no index by entry: entries are numbered in
the order of their lines, so a search skips as many pages as entries are still to come.

## The operators' decision

If each operator's yes came from its own administrator, the five who approved would all have to be up. With offline signatures any five will do. 840,000 scattered
indexes take 1.27 MB, more than a parcel. The signatures are therefore on the root of a tree of 32 KiB parts, as an account's are on a tree of requests, and each part is a request
with 12 kB of proof. The parts are not atomic, and need not be.

The approvals have no expiry, so anyone can send them again, and relying parties would download the list again in every batch. Verdicts refuse a list that changes nothing.

A decision has no origins. A draft adds the other entries that exist, and the tally those in its history, but a request can gain one while the decision is being signed. At
first the runbook said to draft again afterwards. That left a hole for anyone who did not, so operators now sweep: once one entry of a request is revoked, any key may revoke the rest.

A notice of early renewal signs other bytes than the revocation of the same list. It is public, and with shared signatures anyone could revoke on the day that it appeared.
Each certificate's moment comes from a hash of its index, so seven doors and `lantern renew` agree with no state. The notice is not in the log: nothing depends on all
seeing it at once, and a quorum's signatures are its whole proof.

## Control of names through ACME

An ACME authorization here serves one order, and only its front door knows that it is valid. Sharing unfinished orders for this would have been a new protocol. An issued order is in
everyone's archive already, so that is the evidence: newer than the certificate, or a domain's last owner could revoke the next one's, and at most 24 batches old. The price is that
certbot's trick of failing an order on purpose does not work. One gets a certificate first.

## Wrong guesses

- The verdict checked the approvals a second time, and refused every decision on a real cluster. A request has lost its proof by then. No unit test saw it; the runbook's drill did.
- The first version checked approvals under the policy that the process had started with. Evicted keys would have counted until a restart.
- `certbot revoke --key-path` was expected just to work. It has OpenSSL load the certificate, which takes the proof for a weak signature.

## Figures

`scenarios/revoke.toml --scale 0.01` with a period of 20 s, on one busy 32-core machine: 84 million entries live, round trips of up to 300 ms, one operator down.

| Batch | List | Close to publication |
|---|---|---|
| No revocations | | 0.47 to 0.52 s |
| 1,000 owners, 200 of them with keys | 6,445 bytes; their entries were adjacent | 0.50 s |
| 840,000 scattered | 1,271,710 bytes | 0.59 s |
| 24 whole batches, 6 million entries | 147 bytes | 0.48 s |

All were in the batch of their receipt. Verifying then took 2.8 µs. Merging the 840,000 takes the tally 87 ms (`BenchmarkMassRevocation`).
