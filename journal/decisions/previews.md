# Only sites that linger wait for sockets

## The problem

With 35% of sites silent, 81% of 24,000 good requests got no turn, and nobody had looked for the limit.
`ci/slow-sites.toml` at three times its load shows the same on four cores. One run each:

| 3,000 good requests | Refused |
|---|---|
| As written, with 60 sockets | 84% |
| With 12,000 sockets | 1% |
| With 12,000, and junk that answers | 0% |

So it is the sockets, and `--scale` does not add any. A request of that mix holds one for 1.3 s at each operator, of which a silent site's time-out is 1.0.
The 41 requests a second that were let in need 53, and first visits have 52. The line could not tell a prompt site from a silent one, so it rationed both alike.

## Options

| Option | Judgement |
|---|---|
| More sockets | Right for an operator, but any number is filled by 30 s of silence |
| Cut off the oldest visit | Its request has been promised a whole time-out, so the work only piles up behind |
| Scouts for all native requests | 2.3 times at best, and every good request pays a round |
| **The door makes one short visit before the turn, and sites that give no answer wait in a line of their own** | Chosen. It costs 2 s of one operator's socket, where a check costs 30 s at each of seven |
| **Scouts for the native requests in that line** | Chosen too. ACME had them |

A preview only orders the line, so it borrows no check. It asks for no real token, since the door's line knows none, and any answer shows that the site is prompt.
A site that answers its preview and is silent afterwards gains what every site had before: the marks of [its standing](sockets-by-standing.md) still hold.
The line for sockets is one more [host's line](hosts-that-throttle.md), and goes by the door's own validator. So that a liar cannot close it by filling those sockets, it is sure of a quarter of them.

## What each gave

`ci/slow-sites.toml`, whose owners give up after 2 s. One run each, on a busy machine.

| Issued | Prompt, of 846 | Slow, of 154 | Silent ones rejected, of 362 | Good, of 3,000, at three times the load |
|---|---|---|---|---|
| Before | 361 | 68 | 171 | 478 |
| Previews, with lingering sites up to five eighths of the sockets | 838 | 26 | 77 | 1,903 |
| And scouts | 840 | 36 | 95 | 1,576 |

At three times the load the prompt sites and the previews fill the 52 sockets by themselves. The mark then became six eighths, to give slow sites more.

With the real time-out of 30 s, 300 sockets, 50 good requests a second for a minute, half by ACME, and the same 35% silent:

| | Prompt, of 2,924 | Slow (5 s), of 76 | Median wait |
|---|---|---|---|
| Before | 2,041 | 46 | 22 s |
| Now | 2,924 | 41 | 1.4 s |

**A wrong guess.** Previews first began once three eighths of the sockets were wanted, by any site. Where prompt sites fill them, that only adds a visit in seven:
`ci/acme-slow-validators` fell to 651 issued and failed. Beginning once lingering visits hold a quarter still cost `ci/junk-overload-native` a tenth (3,268 against 3,681), and its bound on goodput.
At a half it had 3,830, but previews came and went in `ci/slow-sites`, which fell from 892 to 731. So they begin at a half, and go on down to a quarter: 3,541 and 802.

## What it costs

Meanwhile each request takes one more lookup and visit at its door, and a slow good site waits with the silent ones, for fewer sockets than before.
That has [no cure](../bugs/validation/slow-site-waits-for-silent-ones.md). A request whose first name is prompt and whose others are silent is not noticed.
