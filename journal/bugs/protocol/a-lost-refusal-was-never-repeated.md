# A lost refusal was never repeated

**Fixed.** Found by `lantern-lab sim --seeds 731400014`, at 7cc2fd89. The fault is older than that commit: other changes had only moved it onto this seed.

**What happened.** Three endorsers said yes to a parcel, wrote it, and crashed before their replies left. Their native checks were in memory, so after the restart they refused the parcel as not yet checked.
That refusal was lost too. An endorser keeps no refusal, and drops the parcel so that it is examined when it comes again. But it cannot drop one that is on its disk, and it then took each resend for a parcel that it had already answered.
The door waited its full 20 s for them before it packed the request again. No answer was wrong.

**Fix.** A refused parcel counts as not yet offered, whether or not it is dropped. `TestALostRefusalOfAStoredParcelIsRepeated` failed before.

**Cost.** None for honest traffic. A lying door could already have a refused parcel examined again.
