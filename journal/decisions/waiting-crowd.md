# More owners waiting than a door has files

## The problem

In `acme-hour.toml` on separate 4-core machines, with 20,000 files to a process, the busiest door had about 45,000 finalized orders after
12 minutes. It held 8,998 polls. The other certbots and dehydrateds, which ignore `Retry-After`, came back every second or two: 1.36 million
polls. The listener cut off 37,079 connections, and good owners got a 503 at 4,387 new orders, 1,276 new accounts and 815 polls. The process had 1.3 GiB.

## Why cheaper polls were not the answer

Such a client is always in a call, or in a sleep of one second. By the close that door has about 37,000 of them. With 14,000 held, the rest make
some 20,000 calls a second, each on a new connection if they are to keep no file. A poll's handler takes 115 µs (`BenchmarkWaitingPoll`, P-256), and a
connection with its two ends over 200 µs (`BenchmarkAnswer`), before any TLS. So the polls had to become fewer, and only a slow answer does that.

| Option | Why not |
|---|---|
| Keep the answer ready, with no disk read and no JSON | 15% of the profile. Not built |
| Skip the signature of a repeated poll | 73% of the handler, but 18% of the profile, and the answer has names that are not public yet. Not built: every poll is authenticated |
| Hold polls with nearly all files | 19,000 is not 37,000, and validation needs its share |
| Accept slowly, and let the kernel's queue wait | The queue has 4,096 places, and new orders stand in it too. Beyond it SYNs are dropped at random. Reasoned, not tried |
| Hold only clients that come straight back | No longer needed, once a held place is not scarce |

## The answer that arrives late

An order that waits for its batch has the same answer now as in 20 s. So the door writes it now, sets `SO_MAX_PACING_RATE` so that the last byte leaves
20 s later, and closes the connection. The kernel delivers what a closed socket has queued. The wait takes no file, goroutine or buffer of the process, and outlasts its restart.

- Linux does not pace a connection's first ten segments. With eight single bytes ahead, the answer took 0.02 s; with nine, 20.0 s. `MSG_EOR` keeps them apart.
- The rest goes in four instalments, because a lost one is sent again with its pause. Of 1,000 answers on loopback, with the client dropping segments at random:

  | Loss | Median | 99% | Worst | Whole |
  |---|---|---|---|---|
  | none | 19.9 s | 19.9 s | 19.9 s | all |
  | 2% | 19.9 s | 24.9 s | 29.8 s | all |
  | 10% | 19.9 s | 30.0 s | 35.0 s | all |

  certbot allows 45 s for each read, and dehydrated has no limit.
- It costs 360 to 420 µs for both ends, against 210 to 240 for a prompt answer, and replaces twenty of those.
- The kernel resets closed connections beyond `tcp_max_orphans`, so late answers have a budget of their own, below that.
- With the listener's own TLS, curl and Python's requests each had the whole answer after 19.95 s. No `close_notify` is sent, and `Content-Length` makes it needless.
- Not tried: the `fq` queueing discipline, which does the pacing itself. Where a kernel does not pace, the answer is prompt, as before.

Parking stays, for up to three eighths of the listener: it takes fewer packets, and a parked poll hears of a publication, which spares lego a sleep of 140 s.

`ci/waiting-crowd.toml` has 1,500 owners at one door with 600 files. One run each:

| | Before | After |
|---|---|---|
| Owners lost, to cut connections | 5 | 0 |
| Polls of orders | 31,817 | 3,892 |
| Most files seen open | 400 | 272 |
| The door's CPU | 23 s | 17 s |

## Room for the others

- Parked polls, held polls of challenges, and calls that would be refused unless held used to have one share. They now stop at 6, 8 and 11 sixteenths, in that order.
- The listener may have three quarters of the files, and validation 12,000, which is more than all of 20,000. In `acme-hour.toml` at a scale of 0.03, with 660 files,
  the door had 626 open. So no poll is held while over 13 sixteenths of the process's files are open, whoever has them. A shorter run at the same rate then had at most 542.
- A poll waited up to 20 s for a core, with its file open. It now goes ahead after 1 s. A flood of polls therefore gets more of the CPU than it did.
- A client that is sent away gets `Connection: close` at finalize, and at any call while the listener is crowded.

## Where the memory went

At 600 s the door had 1,378 MiB resident. The heap profile had 499 MB in use, 171 of them under the listener's connections, and stacks took 207 MB.
The collector's next goal was 1,017 MB, so its headroom was the largest part. It now has a soft limit of 880 MiB in all, which yields when it would leave less than 1.5 s of
allocation, a third of the live heap, or 128 MiB. The line's record, at 37 MB, was left alone.
