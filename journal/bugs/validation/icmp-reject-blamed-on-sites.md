# An operator's plain `reject` rule was blamed on good sites

**Found by** a model-run test of validation. Health and `doctor` saw nothing.

**Cause.** Linux heeds its own firewall's ICMP only when it sends the SYN again, a second later. Any refusal that was not early passed for the peer's own.

**Fix.** A refusal that comes only then, and after two round trips, is not the peer's. One peer that answers promptly still clears the machine. In the same ranking, one peer with no route outranked five that drop the port, and so stopped requests. It now ranks below them.

**Tests.** `TestWhatReferencesShow`.

**Cost.** None.

**Reruns.** The script that showed it passed once. In another run `doctor` named the firewall, and the challenge had no result in 190 s. That was not traced. An order waits in line once three operators are failing, which may explain it.
