# Two liars swell the outcome lists (open)

**Found by** a review, and shown by an independent test with two lying operators, at a tenth of the default `capacity`.

**How it showed.** Each held 100,000 junk requests a batch, and said no to each. A list took 77 MB, and an honest operator 1.2 GiB.

**Cause.** The tally gives a line to whatever any lane holds, and the last `lifetime` + 2 lists are whole in memory.

**What was done.** The junk's parcels [stay on disk](bug-one-lane-takes-gigabytes.md). The lists are as large as before, and the peak is 1,052 MiB.

**What is left.** Giving such requests no line changes the tally, so it needs a new format. Keeping older lists on disk puts a read in the loop for each new request.
Neither was built. A lower `capacity` lowers the bound.

**Test.** `TestJunkThatOnlyALiarHoldsTakesNoRoomInAList` is expected to fail.
