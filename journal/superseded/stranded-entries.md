# An entry whose validator never signs

## The problem

A certificate needs five signers from among its entry's validators. With one operator killed for good under load, and six up, 65
entries never verified. They had exactly five validators, the dead one among them. The release looked at an entry once more, in the
next batch, and only if it had been made at its first chance. So two kinds were lost: entries made at their last chance, and those
for which the spare operators needed more than a period. Its threat model called this a limit, and its simulator demanded a usable
certificate only in runs with no fault but liars, so neither could notice.

## Options

| | Why not |
|---|---|
| Six or seven yeses for an entry | With two operators down nothing would be issued |
| Count only yeses of operators that report in the cut | A cut has five reports, so nearly every entry would wait for those exact five; and a reporter can still die before it signs |
| Let later validators be added without a new entry | The validators are in the signed entry; that is what makes P1 checkable |
| The client makes a new request | It is not what a receipt promises, and an ACME client cannot tell |
| **Keep the entry in view until it verifies** (kept) | |

The tally's only memory is the last outcome list, and we wanted that to stay so. An entry that is short of signers and has no new
yes therefore gets a line of its own in each list: *stranded*. It is written as "waiting, past its first chance", a combination that
had no meaning, so every reader that skips waiting lines already did the right thing. A fourth state would have been clearer, and
would have been read as a final outcome by each of them until it was taught otherwise.

It ends when the entry has its signers, when every other operator has said a final no, or at batch t + lifetime + 2. That is the
latest at which the write-ahead log is sure to have the parcel, and leaves two tries after the latest last chance.

A carried yes has the date of its operator's oldest yes in the list. Letting stranded lines share that date would have handed one
old date from list to list for as long as anything was stranded, until every waiting request lost its yeses. Past the first chance a
yes therefore dates from the opening of batch t.

## Evidence

The simulator now demands a certificate that verifies for every included good request that has a period left after the storm, when
two more operators are stopped for good. In 3,000 seeds that took 1,027 further entries and 841 stranded lines. With either half of
the rule removed (`entry-looked-at-once`, `last-chance-entry-forgotten`), seed 36 fails.
