# What an audit can prove

**Problem.** "A mirror that serves anything else is detectably wrong" needs three answers kept apart: wrong, stale and
unreachable. It also needs evidence that someone else can check. A false alarm costs as much as a miss: 300 honest
mirrors are always a little behind.

**Wrong or cut off.** A short answer may be a lie or a broken connection. The bulk read has a `Content-Length`, and a
server that meets damage on its disk breaks the connection. So only an answer that arrived whole can be wrong.

**Stale.** The clock alone cannot tell a frozen mirror from a consortium that has lost its quorum. The audit first takes
every view that it can get, and holds each source to what existed at that moment, with a grace. The target stands still,
so a slow honest mirror reaches it. The clock decides only if no other reference answers. Signatures are compared for each
operator, since a mirror that withholds two makes some certificates fail while every byte that it serves is right.

**Evidence.** One format for each kind of fault would need a second verifier for each. Evidence is instead a transcript:
the answers, and the windows that they fail. Checking it runs the audit's own code with the transcript in place of the
network. Mirrors sign nothing, so a transcript does not prove who served it. Signed answers would need a key for every
mirror and would rule out plain web servers, so they were left out.

**Tiles.** A source could be right in bulk and wrong for tile clients, so both are read. The signers themselves could put
one batch under the head and another under the log's root, and hide a certificate from those who read only tiles. The
audit checks each tile up to the root, and then against the batch's outline.

Tiles were first read one at a time in each of four batches. At a round trip of 100 ms that took 28 s for 131,072
entries. Eight at a time in each, it takes 5.0 s.

**Result.** `scenarios/mirrors.toml` has twelve faults. In its first run all twelve got the expected verdict, all nine
pieces of evidence held, and all 37 honest mirrors ended `ok`, twelve of them after copying from a wrong one alone.

**What it misses.** A sample can pass over one wrong bundle. A source that lies only to other readers is caught by them
and not by the audit. An operator that shows a late signature only to the auditor makes honest mirrors look stale.
