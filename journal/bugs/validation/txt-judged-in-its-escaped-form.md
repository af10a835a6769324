# A `dns-persist-01` record was judged in its escaped form

**Found by** a model-run test of validation. A tab after a semicolon failed, and a tab in place of one hid `persistUntil`.

**Cause.** The DNS library gives TXT strings with a zone file's escapes, so a tab came as four printable characters.

**Fix.** `TXTValue` takes the bytes of the packed record.

**Tests.** `TestDNSPersist01`, `TestATabHidesNoEndDate`.

**Cost.** Each TXT record that is compared is packed once. It was not measured.
