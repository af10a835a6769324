# Damage to `acme/customers` went unnoticed

**Found by** a model's reading of the code. In a test, one changed byte gave an account that a leaked key had bound the limits of the customer's new key.

**Cause.** The file had no checksum. An account whose key's line was lost passed for one of an earlier release, and took the next key.

**Fix.** Each write ends with a checksum, in a line that earlier releases pass over. A damaged file is copied aside, logged and named by `doctor`. What can be read is kept, but for accounts whose key is then unknown.

**Tests.** `TestDamageGivesNoAccountItsCustomersNewKey` and `TestDamagedCustomersAreFound`.

**Cost.** Ten bytes for each binding.

**Limit.** A file that is cut short looks like an older copy. Its last accounts have the usual limits until they register again.
