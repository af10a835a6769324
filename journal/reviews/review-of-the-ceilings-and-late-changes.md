# Two readings of the lifted ceilings, and of the last changes

Both were by reading only, at 6cf052e0, by models that had written none of it. Neither found a wrong answer.

| Read | Finding |
|---|---|
| The copy of requests from several peers | Each page is checked against the gap and a signed window, so a liar only delays it. A silent peer triggers the halving, which had no test until `TestFewerPagesAreAskedForAtOnceWhileTheyComeLate` |
| Slices of 15 MiB | The old rules keep their 7 MiB. Two tests are stricter, and two keep their assertions at doubled limits. A liar can now make a peer read 120 MiB a round, up from 56, since recalls are counted and their bytes were not. They have since been bounded too, at 32 MiB and one page |
| Key tests by parcel | No item gets a yes without its own proof and test. `mostPrepared` now bounds a parcel and not a task, and its comment should say so |
| A steady run waits for its last orders | As strict as before |
| The test that a plain finalize proves no other key | It covers the guard. The simulator now signs only compact proofs, so it runs no plain one from end to end |
| The floor of turns is taken back | All eight files are as at a81975a7 |
| One address cannot make a door shed | Overstated: with a crowded listener, 16 or fewer waiting calls from one address still can |
| The halt's drill, which now demands that earlier orders are refused | As firm, but it tries them only after all three have resumed. A check from earlier in the second of a resume still counts |
