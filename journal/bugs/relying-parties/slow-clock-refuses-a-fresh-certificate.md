# A slow clock refused a fresh standalone certificate, despite the window

**Found by** comparing `verify` with the checker's verifier, which was written from the documents. It was their only disagreement: see [format-3](../../decisions/format-3.md#a-second-reading).

**Cause.** The time is taken to be no earlier than the newest window's close. That was never computed: a batch that the window lists simply skipped the test of notBefore.
A standalone certificate of the next batch was held to the clock alone. So a device that was over an hour slow took every compact certificate, and no new standalone one.
Format 2 had the fault too, but in format 3 that is the form with which every site starts.

**Fix.** The hour counts from the later of the clock and the window's close. The verifier takes nothing that it would not have taken with a right clock at that close.

**Test.** `TestTheWindowShowsTheTimeToAStandaloneCertificateToo`.
