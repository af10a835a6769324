# Review of heirs and faster slices

The core's changes since 57a8f0d8 were read by someone who did not write them: mending a dead door's entries, examining parcels side by side, lazy forwarding of seals, timeouts that adapt, and catching up from several peers.
Nothing was run for this review. No fault of safety was found.

| Question | Answer |
|---|---|
| Can a liar mend an order under a later stamp? | No. Three honest validators of the first entry are bound to its stamp, which leaves four yeses. Another door's parcel binds nobody to a stamp |
| Can a heir pair an item with the wrong record? | No. Each item whose fate is `Entered` has one record, revocations too |
| Can a yes leave for an order that was not written? | No. On `ErrUnwritten` each yes to an order becomes "not yet", and the door packs none |
| Can the memo take a bad signature for this operator's own? | No. The keyring signs only with the key that the policy lists |
| Can unasked pages of changes fill memory? | Each peer has four, and all go once there is no target |

**One weakness, not reproduced.** An endorser that has yet to append an entry gives its heir a *final* no. With two operators dead, that heir then never packs the order again. The next heir's turn comes three ticks later.
