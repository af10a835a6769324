# Measuring a reissue

The target is 1,500 certificates a second for an hour, with two operators out for ten minutes. This file has the runs, in the order in which they were made. Times are in seconds. A list such as 4.6, 4.3, 4.5 has one figure for each run.

## On 32 cores

The machine was a virtual AMD EPYC with nothing else on it. All operators, sites and owners shared it, through `scenarios/spread.sh`. Two commits ran in turn, three times each. The older is always 3a30c05f, from before the work on scale. These runs ended 3 to 10 s after their last request, so each left some orders unfinished, and none can show that no owner is lost.

**`reissue.toml` at 698 a second,** which is 0.45 of its rate, with `--length 54s --scale 0.45 --workers 1 --set consortium.cores=8`. Two operators were out for 20 s.

| | 3a30c05f | f70f0f99 |
|---|---|---|
| Issued, of 37,666 | 7,825, 10,080, 13,473 | 37,319, 37,356, 37,278 |
| A second, while two were out | 178, 238, 174 | 581, 556, 556 |
| Small accounts' median wait | most had none by the end | 4.8, 4.9, 4.6 |
| Owners lost to a 503 at finalize | 674, 509, 137 | 0, 1, 0 |
| The core's peak memory, in MiB | 757, 888, 792 | 639, 662, 639 |
| CPU-seconds of the whole machine | 1,701, 1,680, 1,678 | 1,611, 1,582, 1,596 |

**The burst of `acme-hour.toml`,** 25,000 good orders and as many bad in 20 s, in a run of 44 s with one slow operator.

| | 3a30c05f | fa35a8b9 |
|---|---|---|
| Issued in 49 s, of 34,200 | 19,807, 20,952, 23,993 | 26,468, 27,266, 28,833 |
| Owners lost to a 503 at finalize | 487, 721, 194 | 3, 2, 1 |
| Peak memory, in MiB | 849, 871, 840 | 916, 898, 933 |

Both filled the machine. In two of the newer runs almost nothing was issued for 7 to 11 s.

**`seconds-two-dead.toml`** at its full rate took about 17 cores at ad7e3ae5, and met its bounds on waiting. It needs no more machines.

## The questions for more machines

1. **Do operators of 16 cores issue 1,500 a second, also while two are out for ten minutes, and do those two catch up under that load?** Under half of that rate takes about 29 of the 32 cores. The machines to be had have eight cores, so the least that answers it is two for each operator, and three for the owners, who should need about ten cores with their audit: 136 cores.
2. **Does `acme-hour.toml` lose a good owner when each operator has four cores of its own?** On 32 cores its burst lost one to three, but there the operators and the lab took each other's CPU. The least is seven machines of four cores, and two of eight for the owners, whose burst takes about eight: 44 cores.
