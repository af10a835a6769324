# A broken disk called itself healthy

`TestOperatorThatCannotDoItsPartIsNotHealthy` failed after the switch. An operator whose `observations/` could not be written said so, and a few seconds later was `ok` again.

The writer cleared its failure whenever it had nothing to write. Under the old core a yes waited until the close, so that took an hour. Now the other six issue the request within a second, and the yes is no longer wanted.
Health and the peers' pulses would have flapped for as long as the disk was broken, and an alert that needs five minutes might never have fired.

The writer now keeps one observation of the failed write, and is failing until it has written that.
