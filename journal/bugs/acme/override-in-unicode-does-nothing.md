# An override for a domain in Unicode was taken, and did nothing

**Found by** a model-run test of an operator's settings.

**Cause.** Its syntax was not checked, so it could match no order's name.

**Fix.** It is checked as a name in an order is.

**Tests.** `TestAnOverrideNamesADomainAsTheLimitsDo`.

**Cost.** A file with such an override is now refused.
