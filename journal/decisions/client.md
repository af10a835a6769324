# The owner's client: whom to believe, and when to ask

Two of seven operators may lie, and a batch has 250,000 owners who all want their certificate at once. The targets
were an acknowledgement p99 of 5 s when the busiest front door dies, and look-ups that hold up just after publication.

The figures come from one 32-core AMD EPYC machine that other work was loading heavily (load average 30 to 140).

## Failing over

A dead process refuses connections, and costs nothing. A frozen one costs whatever the client waits. A plain time-out
must be longer than the slowest honest receipt under a burst, 15 s, so it cannot meet the target. The client therefore
hedges: after 1.5 s it calls a second operator and keeps the first call open. That is safe because a request has one
outcome however often it is sent. At most f+1 calls overlap. Only this option was built.

`go test -tags drill -run - -bench FrontDoorDies -benchtime 1x -count 3 ./client`: seven real operators 200 ms apart,
200 new clients a second, each trying operator 1 first. Two thirds of the 1,200 come after the fault.

| Operator 1 is | p50 | p99, three runs | worst |
|---|---|---|---|
| killed | 216 ms | 386, 441, 403 ms | 482 ms |
| frozen | 1,713 ms | 1,723, 1,744, 1,719 ms | 1,766 ms |

Clients reach the operators over loopback here, and 200 a second is not the peak rate. On the simulated clock of the
unit tests, two frozen operators in a row cost 3 s.

## Counting claims

Bad news cannot be checked, so it is counted. Three rules were not the obvious ones.

- **Unknown needs five, not three.** Two honest operators outside the receipt and two liars make four.
- **A rejection needs three equal accounts.** Three of any kind prove the outcome, but the commonest account of the
  three may be the liars', and it is what the owner reads. A quorum of unequal accounts also ends the wait, so that a
  difference between releases cannot hang it.
- **A certificate that verifies is not enough.** A renewal keeps its key and names, so last week's certificate passes
  both checks. It must also be from batch t or later.

The first version doubled its time-out after every time-out, to suit a slow link. The test with two silent operators
then got its certificate 62 s after publication. The time-out now grows only after f+1 in a row.

## Asking

Holding a call open for the whole wait would park about 125,000 connections on seven processes that may have 20,000
files each. So the client polls with a growing gap, at most 40 calls in an hour, and holds a call only after a close.

It first came back exactly at the close. That puts every owner's connection and a pending look-up on the operators in
the one second in which they agree. It now comes back at a random time within 1/120 of a period, which costs an owner
15 s on average after a wait of half an hour. This was reasoned and not measured.

`go test -tags drill -run - -bench AllOwnersAsk -benchtime 1x -count 3 ./client -owners 100000`: seven real operators
with 3 cores each, certificates fetched in random order after publication.

| Way | Time for 100,000, three runs | One call |
|---|---|---|
| one call each, 256 at a time, connections reused, no TLS | 1.56, 1.67, 1.48 s | p50 1.1 to 1.5 ms; p99 32 to 35 ms; worst 91 ms |
| 1,000 a call, each certificate verified | 0.69, 0.70, 0.73 s | |

These runs follow a first fetch, so the operators' caches are warm.

The front door alone, on one core (`BenchmarkDoor`), takes 47 to 64 µs for a request with its own signature, and
9.2 to 9.5 µs for one of a thousand signed together. A certificate takes 13 to 14 µs alone and 7 µs in bulk.
