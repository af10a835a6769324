# A Go server preferred an expired certificate to one that was about to be revoked

**Found by** a reading of the owner's tools.

**How it showed.** In a test, a certificate had a `.leaving` file, and its successor was revoked. An older one then expired, and the `Selector` went on presenting that.

**Cause.** An expired certificate stays until its folder changes, and had the rank of any other that is not marked.

**Fix.** It has a rank of its own, after those that are leaving. It still comes before a revoked one.

**Test.** `TestACertificateThatIsLeavingComesBeforeAnExpiredOne`.

**Cost.** A server must be built again.
