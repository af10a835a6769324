# A steady run ended before its last order

**Fixed.** It was the simulator's fault. `lantern-lab sim --steady --seeds 168` failed at 3334669e, and no other seed of the first 500 did.

The run ended at 40.25 s, when nothing was owed, and its audit called an order lost. That order was only waiting at its challenge for a slow operator, whose pass was due at about 40.6 s.
An order counted as owed only once a core had it. In a steady run it now counts from the start, so the run waits for it, and it must also get a final answer.

The first guess was a change that stops waiting for a late spare. Without that change the same seed failed, and no other.
