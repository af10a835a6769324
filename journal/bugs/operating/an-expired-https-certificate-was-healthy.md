# An operator whose HTTPS certificate had expired was healthy

**Found by** letting one expire. No client could connect, and the admin listener, which has no TLS, showed nothing.

**Fix.** A process's monitor knows each listener's certificate. Its expiry is a metric, and a fault once it has passed, at operators and mirrors. A worker reports its own to the core, since nobody scrapes workers.
Asking for the expiry rereads the files, or a renewal would show only at the next handshake. `LanternCertificateExpiring` fires two days ahead.

`lantern status` takes the expiry from its own connection, and not from health, so it also sees the certificate of a proxy.

**Tests.** `TestAnExpiredCertificateIsAFaultUntilItIsRenewed`, `TestTheCoreKnowsOfAWorkersExpiredCertificate`, `TestACertificateThatIsAboutToExpireGetsAWarning`, and `deploy/alerts_test.yml`.
