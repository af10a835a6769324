# Getting signatures to four peers

**Problem.** A door may hand out a certificate only when four peers have synced its validators' signatures, or a liar could show its signature to the door alone and
strand the compact form. A signature is 7 kB, and there are seven a second. The plan had operators announce what they have, and the door send what is missing.

| Option | For | Against |
|---|---|---|
| The door sends what a peer's announcement lacks | One trip after the announcement | Most of what is lacking is on its way from its signer. Up to seven doors would each send it. Lost signatures and restarts need another mechanism anyway |
| **Each operator fetches what a peer announces and it lacks, after a quarter of a tick** | One mechanism for doors, loss, restarts and empty disks. One copy is sent | A round trip more, but only when a signature was withheld or lost |

Only the second was built. A pulse goes out at once when its sender has synced more, so with all well the door waits one trip.

## Which heads are kept

A head is dropped once a later one has all its signers. That needed three refinements:

- A window gives way only to a window, since only windows count where `instant` is false.
- A head gives way only to one under the same policy. A new key does not speak for what the old one validated.
- The last eight are kept in any case. An operator that is always two slices late would otherwise never be counted.

Five, six or seven of seven make 29 sets, so there are at most 29 heads and 29 windows for each policy in a request's lifetime. With all well one of each is announced.

An operator that has fallen behind signs only its newest head, and the newest window. Any later head mends an entry, so the others would add nothing.
