# Held polls, and a door that crashes

**The problem.** A held poll saves its client a sleep, but a client that is inside a call dies with a crash, and certbot, lego and dehydrated repeat none. A door that was back in 2 s lost 131 of 202 owners. Against a mock CA, answering polls at once had saved twice as many.

**The choice.** Polls stay held. To hold none was slower in every run, and saved no owners reliably.

[The experiment](../experiments/unheld-polls.patch) has both other sides, and the scenario: 1,600 good orders of stock clients in 76 s, with distant operators, and ten crashes of 2 s, one every 7 s. It applies to 31ac7086.
Each pair ran side by side, on four cores of a busy machine. These are all the runs that were made.

| | Held | Not held | Held for Caddy alone |
|---|---|---|---|
| No fault: median wait; p99 | **3.1; 6.3 s** | 4.0; 14.9 s | |
| No fault: calls for an order | **11.0** | 12.2 | |
| No fault: certificates for a CPU second of the busiest operator | **110** | 101 | |
| Lost, if the port closes with the process | **147** | 212 | |
| Lost, if `lantern.socket` keeps the port: seed 2 | **89** | 134 | |
| The same, seed 1, while the cores were also compiling | 284 | **178** | |
| The same, seed 1, later and by itself | | | 125 |
| In seed 2, lost at a challenge; at finalize | 28; 47 | 11; 104 | |
| In seed 2, the median wait | **4.0 s** | 6.3 s | |

**The wrong guess** was that the polls are where owners are lost. With the port kept, not holding them did save more than half of those lost at a challenge. But most are lost at finalize, which is held on both sides: `processing` is a promise, and needs a signed slice.
Why the losses at finalize differ so much between runs was not found. Clients that sleep for fixed times, and crashes at fixed times, may fall into step. With the port closed, a client that polls is refused as surely as one that waits is cut.

Without holds, lego sleeps some seconds for each name, so its orders of ten names took 40 s. In each such run a few had not finished at the end, and they count as lost above only if their door crashed.

| Option, not built | Why not |
|---|---|
| Hold only under pressure | In calm it is the second column |
| Answer a finalize as soon as the door has stored it | It would save the most. But a door that then loses its disk would have promised a certificate that nobody owes |

**What is left.** A crash loses the clients that are in a call. `lantern.socket` carries those between calls, whose nonces stay good. A proxy that repeats calls would carry the rest.
