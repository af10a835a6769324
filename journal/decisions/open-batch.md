# A batch that grows by slices

**Problem.** `Stage` takes a whole batch: 0.3 GB of bundles in memory at 5.4 million entries, and a file whose front depends on the final size.
With slices an operator must sync some entries every second, prove any of them in the log of any recent slice, and close in no time at any size.

## The file

| Option | Against it |
|---|---|
| Append bundles, and write the outline and slots at the close | The close writes 48 bytes for each bundle: 1 MB at 5.4 million, 4 MB at 23. It needs a second file, or room in front |
| Leave a hole for the largest front that `capacity` allows | Every small batch has the apparent size of that front, and copies of the folder fill it in |
| Move the first bundle to the end whenever the front needs its room | It overwrites synced slots, so a torn write damages stored slices |
| The front in a file of its own | Two renames at the close, a third sync in each slice, and two files in every path that copies, prunes or mends |
| **The front in pages of 64 bundles, each before its bundles** | Chosen. A second layout for three functions to know. A damaged slot at a page's end loses the later pages, which are fetched again |

The first four were weighed on paper, and not built. A mirror still writes the old layout, since it knows the size and takes bundles in any order.

## The entries that do not fill a bundle

At the brief's load a slice has 70 entries, so most slices complete no bundle. Appending them raw to the batch's file would leave about 250 bytes of garbage for each
entry that takes 59. They go to a `wal` instead, which already tells a torn write from damage. Its commit is the slice's commit point: one sync, or two if a bundle was completed.
A record that has the whole state comes at least every 256 entries, so the journal is pruned at 1 MiB. Without that, 20,495 slices left 7.6 MB.

## Proofs

A dense batch is no subtree, so each is kept with the log's edge before it. Any full subtree then follows from the edge and the outline of the one batch in which it ends.
`logtree.Part` has those hashes, for the open batch, a closed one, one bundle, and a reader. It replaced the cached tree and the cached upper half of each proof.

| Where the edge goes | Against it |
|---|---|
| Nowhere: compute it from earlier outlines | A mirror copies the newest batch first, and could prove nothing until it had those before |
| In the window | Every relying party would fetch about 400 bytes an hour that it never uses |
| After the outline | The outline is checked by the head alone, wherever it is read. The edge needs the window |
| **A file and a path of its own** | Chosen. A mirror fetches each outline twice, once to check the edge |

## Numbers

`go test ./internal/log/logstore -run '^$' -bench OpenBatch -benchtime 1x`: 3,600 slices, on three cores and a disk that other builds and tests were using.
The first figure is from the quietest run, and the second is the worst of the others: three at 250,000, and one at 5.4 million.

| | 250,000 | 5.4 million |
|---|---|---|
| Append, for a slice | 0.8; 6.3 ms | 7.5; 13.1 ms |
| Prove an entry in its own slice | 4.0; 9.6 µs | 6.6; 11.2 µs |
| Prove any entry, from a cold start | 43; 91 µs | 318; 456 µs |
| Close | 4.1; 18.9 ms | 4.6; 6.0 ms |
| Start | 4.3; 16 ms | 10.7; 20 ms |
| Memory after a start | 0.23 MB | 2.1 MB |
| Disk, for an entry | 59.5 bytes | 59.4 bytes |

A close is four syncs, and a test holds its bytes equal for 10 entries and 20,490. Memory is not quite flat: 80 bytes for each bundle, beside the 96 MiB of opened
bundles that every store may keep. Reading the pages through a cache would save those 2 MB, and was left.

## Signatures on slices

A store keeps each operator's largest. Writing that file for every slice would put two more syncs before each certificate, so it is written when the view changes, and at each window.
The core has the signatures on its own disk meanwhile. A mirror takes them with their proofs from an update, since it has no open batch to prove them from.

## Wrong guesses

- **"The largest size wins."** A liar can sign a made-up continuation of the log, with a good proof to the newest window. That hid all its true signatures from then on,
  and so stranded certificates. One on a log that the store has not seen now has a seat of its own.
- **"A cosignature that verified once is good."** Beside an old window, any larger size counts as the next batch's. A retired key could sign a later size, and the store,
  proving it again, served a view that no reader takes. It now checks the key again. Both were found by reading, and each test failed before its fix.
- **"A staged file means that the batch is closed."** The old protocol may have left a candidate under that number. Only a file in pages counts.

## Not done

The index of names is still built for a whole batch after its close, and its fingerprints shrink to 9 bits at 5.4 million. A closed batch's front is still read whole.
A bundle that is damaged while its batch is open gives no proofs until the close, after which it is fetched again.
