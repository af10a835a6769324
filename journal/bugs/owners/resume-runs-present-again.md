# One failure of a repeated present dropped an issued certificate

**Found by** an independent test of the owner's tools. A provider refused a record that it had already, and the resumed request was forgotten.

**Cause.** Any failure to present ended the order.

**Fix.** An order with a receipt goes on to its outcome, and reports that failure only if it brings no certificate.

**Test.** `TestWhatIsResumed`.

**Cost.** If the responses really are gone, the failure is reported after the close.
