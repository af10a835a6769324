# Two hung operators cost a watch a minute

**Found by** a model-run test of the owner's tools: one `watch` took 61 s.

**Cause.** A search asks sources in a random order, and gave each 30 s. `rebuild` and `stolen` search alike.

**Fix.** A source that has never served a call gets 3 s of silence, once, if there are others. It is then asked last, with the whole time. Reads were not hedged, since they write to the search's place as they go.

**Test.** `TestTwoHungOperatorsCostAWatchLittle`.

**Cost.** On a link where every answer takes over 3 s, a run loses 3 s for each source but one.
