# A domain under a new suffix could have no override

**Found by** a model-run test of an operator's settings.

**Cause.** The file was checked against the built-in list of suffixes, and the limits went by the operator's own.

**Fix.** It is checked against the operator's own.

**Tests.** `TestAnOverrideNamesADomainAsTheLimitsDo`.

**Cost.** If a later list drops the suffix, the file is refused until the override follows.
