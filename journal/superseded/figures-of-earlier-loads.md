# Figures of earlier loads

These stood in the manual until larger runs took their place. `seconds` ran at c5a58945, and with two dead at a85e941d. `seconds-two-dead` ran at 3ac91a1a, and `acme-hour` at c1c5f990. Each had one machine of 32 cores.
[reissue-figures](../decisions/reissue-figures.md) has their commands.

## A certificate in seconds

`seconds.toml` has 400 good requests a second and as many bad, with TLS. It ran at that rate for 50 s of its ten minutes, at operators of four cores.

| | Target | Three runs | |
|---|---|---|---|
| The wait: median | 5 | 3.3, 3.3, 3.4 | met |
| Its p99 | 20 | 11.9, 11.9, 12.1 | met |
| Its p99 at the other doors, with two operators dead | 30 | 16.8, 12.7, 12.8 | met |
| Finalize to certificate: median | 2 | 1.6, 1.6, 1.6 | met |
| Its p99 | 3 | 2.5, 2.3, 2.8 | met |
| Its p99 with two dead | 5 | 5.7, 3.6, 3.9 | missed once, on a busy host |

The runs ended 18 s after their last request. Of 20,000 good requests, 33 or 34 were then unfinished, with 60 names on average. With two dead, 121, 61 and 53 had no certificate, and 12, 1 and 1 of those had got 503 at finalize.

`seconds-two-dead.toml` also ran once [in full](../decisions/reissue-figures.md#whole-runs-on-one-machine).

| | Target | Measured | |
|---|---|---|---|
| Good owners with no certificate, of 240,000 | none | 2. Each took 100 slow names one by one, and was still passing them when the run ended | missed |
| The wait at the other doors: median; p99 | 30 | 3.7; 22.4 | met |
| Finalize to certificate: p99 | 5 | 3.1 | met |
| The longest that the lab held an owner up | 1 | 7.1 | missed |
| An operator's memory | | 1,412 MiB | |

With only about 18 cores for all processes, that load lost nearly half of its owners.
The forms with a slow operator or with liars have not run at this rate. What two liars can add to a process's memory has not been measured.

## 250,000 in a batch

`acme-hour.toml` ran once, in full, at operators of four cores. One operator is slow, one dies, and a tenth of the requests come in the first 20 s.

| | Target | Measured | |
|---|---|---|---|
| Good owners lost | none | 1. It took 100 slow names one by one, and had not finished when the run ended | missed |
| An operator's memory | 1 GiB | 1,021 MiB, of which about 135 are mapped files | just met |
| Close to publication | 1 | 0.38 | met |
| The wait: median; p99 | | 6.0; 59 | |

## Native overload

`ci/overload` offers 18,000 good requests in 12 s, for batches of 1,000 each 4 s, and must issue 2,700. At 34ccefc4, on eleven cores, it issued 4,060, and 3,237 with half of the CPU taken by the host.
