# How seven operators come to have the same 250,000 requests

## The problem

Operators see different requests and get different answers from sites. They must agree on one exact
batch, and an acknowledged request must not be lost even if the leader lies. A batch of requests is
about 150 MB in the mixed scenarios. Sent by a leader at the close, to six peers, over the 59 MB/s that
one stream carries between the test machines, it would take seconds before a single vote.

The plan was fixed from the start: move and check the bulk all period, and agree on a few hashes. This
file has the choices that the plan left open. They were made on paper, before there was code to measure.

## Choices

**A proposal names the cut and no window.** The plan had the leader propose both. Then the leader
tallies, and afterwards everyone else does: two tallies in a row. With only the cut in the proposal they
run side by side, and the window's hash first appears in the prevotes. Nothing is lost, since a vote was
always for a window that the voter had computed.

**A verdict names a request by its ID, and not by its place in a parcel.** A place would take one bit
where an ID takes 36 bytes. But an owner who moves to another front door puts one request in two
parcels, and three yes for one copy and two for the other must make five. IDs cost 63 MB of lanes a
batch. To keep hashing out of the close, each operator turns IDs into small integers as they arrive.

**An ID starts with its batch number.** Replay protection asks "does an earlier list have this?" for
every request. With t in the ID, a request of the open batch needs no look-up at all, and an ID alone
tells an operator whether it is too old to know.

**A hold is the head of a lane record.** One Ed25519 signature serves as the chain's link and as the
promise in up to 128 parcels' receipts.

**Ed25519 between operators, ML-DSA for windows.** Lanes and votes matter for minutes, and a receipt
with five ML-DSA signatures would be 12 kB. What relying parties check is post-quantum.

**A lane has one parent for each record.** After a lost disk an operator's lane can fork without any
lie. A record that merged forks would heal that, and would make completeness, caps and fetching all
work on graphs. A forgetful operator counts as faulty anyway, so its lane may fork like a liar's. A
process only pins the chain that it is writing, so that an old fork cannot displace its new promises.

**A lane's cap has two dimensions**, the parcels that it holds and the verdicts that it states. With
one number, two liars' holds could use up the room that an honest operator needs for its verdicts on them.

**What a report names is fetched even past the cap.** The cap counts across forks. A liar could fill it
with one fork at some operators, and have an honest operator report the other. That report would be
unusable for ever.

**Outcome lists are paged and chained, and carry the log's right edge.** One signed window then vouches
for everything that an operator with an empty disk needs in order to vote, and each page can be checked
by itself. The log is not needed for that, and follows behind.

**The last cut's reporters lead first.** With plain rotation a slow operator leads one batch in seven,
and sets the worst case. Being in the last cut is evidence of speed that everyone agrees on. A liar
with good links can stay in the first five, and costs a timeout when its turn comes.

**Agreement keeps no state but signed messages.** Round, step and lock are derived from an operator's
own votes. So a restart from its disk and a recovery from its peers are the same code.

## A flood of verdicts

The cap lets a lane have nine million verdicts, since an honest operator may need that many. A liar can spend them on IDs that no request
has, and each then took a slot at every peer. `BenchmarkFlood` in `internal/protocol/node` pours one such lane into an operator:

| Nine million | Before | With a quarter of the capacity for unknown IDs | With twice the capacity (kept) |
|---|---|---|---|
| Yes, to made-up IDs | 1,425 MiB | 26 MiB | 200 MiB |
| No, to made-up IDs, each with its own 200 bytes of detail | 4,369 MiB | 111 MiB | 265 MiB |
| No, to one ID | 2,064 MiB | 148 MiB | 148 MiB |

We had known only the first row, and so had put two liars' six lanes at 9 GiB. It was 26.

- **Naming a parcel and a place in it** was the obvious cure, and was not built. An honest verdict may be alone in its record, so the cap
  would still allow nine million names of 32 bytes, and each would make its peers fetch a parcel.
- **The limit is on what an operator takes unasked, and not on what is valid.** Whether an ID is unknown depends on who looks, and
  validity must not. From the close, whatever a report names is still fetched, up to the cap. A liar gets that second or so.
- **A quarter was too little.** Seed 3334 rejected a good request. A chain is fetched newest first, so an honest operator's verdicts came before
  its holds, used up the allowance, and shut out the very records that would have explained them. The allowance now covers two lanes' holds.
- Details have a cap in bytes, which is a matter of validity. An honest operator that reaches it leaves them out.

## What was wrong

- Holds were counted only once their record was *complete*, with all its ancestors and parcels. One
  late parcel then held up the validation of everything behind it in all seven lanes. Holds now count
  on arrival. Verdicts still wait for completion: otherwise two liars could make the honest think that
  a request had enough yes, in records that no cut can ever have.
- [simulation.md](simulation.md) has what the simulator found, and [overload.md](../decisions/overload.md) what real
  machines did.
