# The status page

## No script

The page shows text that sites and other operators wrote, on the CA's own origin. Rendering it in Go lets the content
security policy forbid scripts altogether, and keeps the project in one language. The countdown is a CSS animation
of one period that repeats, so it stays right without a reload. The price is that the rest updates only by reloading,
which would wipe a half-typed look-up; so "Follow live" is a link and not the default.

## Publication time comes from the signatures

A server could note when it first saw each window. That is finer, but a new mirror would have no past, and one that
was catching up would blame the consortium. Checkpoint cosignatures already carry a signed time, so the chart uses the
fifth earliest. It is the same on every server that holds the same signatures, and needs no state. It has whole
seconds only, and so cannot show a gain below one.

## Names are found by reading the log

An index of 84 million entries would cost every operator memory or writes, for a page. Instead a search inflates each
bundle, looks for the name's bytes, and parses only bundles that have them. `BenchmarkFullBatch`, on one core with
250,000 one-name entries in the page cache, took 35 to 36 ms a batch in three runs. That suggests 1.4 s for a page of ten
million entries, and 12 s over nine pages for a full window; neither was run. The budget of 2,000 bundles a second
is then about 7% of a core. Someone who watches a name should read the log from a mirror.

Validators are counted in four bundles of each batch, which took 1.1 to 1.4 ms a batch, and then remembered.
On a lab operator with a full window of small batches, the first view took 73 ms and the second 6 ms, for 87 kB.

## What looking at it changed

One late batch flattened the whole delay chart, so its scale now stops at the deadline. At 360 pixels a verdict's reason
was squeezed into a column narrower than its words, so it now has a row of its own.
