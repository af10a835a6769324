# One socket for the names behind a firewall

## The problem

With [the marks](sockets-by-standing.md) in, `hard-day` was still bound by sockets, and nine tenths of their time went to silence. Five in six of those visits never get a handshake.
Natively only a request's first name meets that. certbot and Caddy have all of an order's names tried at once, so a dead order took 2.05 sockets on average, and up to 100, at each scout.

By arithmetic, one socket for each such order takes `hard-day` at full size from 11,200 sockets to 6,400. An operator with 20,000 files has 7,875.

## Options

| Option | Judgement |
|---|---|
| Fail the other names when the first does | No name may be called invalid untried: certbot orders again with those that passed, and they may be at other hosts |
| Share one handshake among all visits to an address | One lost connection to a large host would count against every tenant |
| Share it inside the checker, and free the others as soon as it connects | The best latency. But the pool's slots would no longer be sockets, and with workers an order's names go to different machines |
| **In the scheduler: names of one order, with the same addresses and port, wait for the end of the first one's visit** | Chosen |

A follower inherits one result only: that no address took a connection in the whole time-out. That is as true of its name as of the first, and is a passing no with the usual retry. After any other result it has its own visit.

It costs a good order one more visit's time, so it applies only while a third of the sockets are in use, and only if there is time for two whole visits.
A name that comes over 2 s after the first goes alone, since its owner may have opened the port after the first one's last SYN.

## What it gave

`hard-day` at 0.08 with 720 sockets, two batches, ending 25 s after the last close. Eight cores of a shared machine, which were nearly full. Of 40,000 good requests:

| | Issued | Refused | On time |
|---|---|---|---|
| Before | 30,206 | 4,892 | 64.5% |
| The marks alone | 30,761 | 4,454 | 68.6% |
| The marks and convoys, two seeds | 35,862; 35,956 | 1,069; 750 | 85.8%; 85.7% |
| With the mark for new accounts at 8 eighths, and [cheaper orders](core-cpu-for-an-order.md) | 36,908 | 289 | 90.3% |

About 2,500 in each run were still on their way at its end. With one operator down and one 20 s slow, every challenge takes 21 s, so an order of two names from lego cannot be on time if it begins 30 s before a close.
That alone is about 1% at this period, and the target of 99.9% is out of reach while a door waits for a sixth pass.

## Seen on the way

In three of five earlier runs, 500 to 1,500 good owners got a 503 at `newAccount`, all within 20 s of the second burst. We first blamed the shared disk, which did stall. But one run had it with prompt publications, and at every door at once.
Accounts share each peer's stream with challenges, and our reading is that two operators' streams fell over 10 s behind while the machine was full. A door now waits 20 s, as it does for everything else. The cause is not proven.
