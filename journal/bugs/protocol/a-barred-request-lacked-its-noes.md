# A door kept a short request whose key was listed, and never rejected it

**Found by** the simulator: `--revoke`, seeds 7101162 and 7101234 broke the rule `progress`.

**Cause.** A close voided the request's parcel when just one of a bare quorum had refused the key. That left too few passers for another parcel, and too few noes for a rejection.

**Fix.** Such a no does not stop the packing of a native request that has an entry, so the others are asked again.

**Test.** `TestARequestThatOneOfFiveFindsBarredIsShownToTheRest`.

**Cost.** A liar can cause parcels with that no, as it could with "not yet".
