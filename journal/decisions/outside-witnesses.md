# Outside witnesses

Three faulty operators can fork the log, and only a reader that saw both sides would know. C2SP witnesses cure that for readers who demand them, but they expect one log with one key and one pusher.
Lantern has seven pushers, and a checkpoint of 23 kB where litewitness takes 10 KiB.

## Which checkpoint gets cosigned

| Option | For | Against |
|---|---|---|
| Only windows | All seven push the same checkpoint, so each can serve it with every witness's line | A standalone certificate is unwitnessed for up to an hour |
| The newest slice, with all witnesses on one note | Stock policy checkers take it as it is | A witness refuses a smaller size, so operators must agree on a slice or race. One slow or absent witness holds back the note, or drops off it |
| **The newest slice, and one note for each witness** | No agreement, no state on disk, and no witness waits for another | A reader needs a proof for each witness, and 12 lines to count them in place of the library's `Satisfied` |

The third is sound, since each witness signs one history: two certificates that conflict cannot both be in it, whichever checkpoints are used. Only it was built. The others were rejected on paper.

## The rest

- **One signature line is sent at a time,** and the next on a 403. So a witness that has not heard of an amendment goes on cosigning.
- **Each operator pushes once a minute, in turns by number.** That is two calls each nine seconds for a witness: the first learns its size. Remembering the size would save nothing, since another operator has always pushed since.
- **Mirrors do not serve cosignatures.** 300 of them pushing would be too many, and copying them is a second sync protocol. Readers ask the operators.
- **A witness on a fork fails no certificate by itself.** One operator can put it there. It only stops counting, and `verify` says why.
- **Before the first window, `audit` holds a source to its checkpoint.** It first demanded nothing then, and passed. A source with no checkpoint either is `unwitnessed`.
- **The policy file is Sigsum's,** parsed by transparency-dev/formats. That accepts `quorum none`, and a witness that is listed twice. Both are refused here.

A proof from tiles took one request for each node. `logclient.Client.Nodes` now reads each tile once, which also shortens the making of a standalone certificate.
