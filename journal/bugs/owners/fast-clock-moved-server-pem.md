# One run with a fast clock moved `server.pem` too soon, for good

**Found by** a model-run test of wrong clocks. A client whose view was three hours old then refused the site.

**Cause.** A certificate's 25 hours went by the local clock alone.

**Fix.** If a window is overdue, and all the sources' `Date` headers are behind the clock, that much does not count. A first fix applied that only to the newer certificate's age, and a model-run test with a clock past the older one's end still moved the file.

**Tests.** `TestAFastClockAgesNoCertificate`.

**Not taken.** Counting only up to the newest window cannot tell a fast clock from an outage, in which the hours do pass.

**Cost.** Sources that all withhold a window and lie in `Date` can keep the older certificate in service, even past its end. The alarm goes by the local clock, and so reports that.
