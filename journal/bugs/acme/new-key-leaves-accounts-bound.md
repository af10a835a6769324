# A customer's new key left bound the accounts that a leaked key had bound

**Found by** [a model's review](../../reviews/review-of-limits-and-stolen-keys.md).

**Cause.** An account was bound to a name.

**Fix.** `acme/customers` also has a hash of the key, on lines that earlier releases skip. A binding counts only while that is the customer's key.
Bindings from an earlier release take the key that the customer has when this one first sees it.

**Tests.** `TestACustomersNewKeyUnbindsWhatItsOldOneBound`.

**Cost.** After any change of key, the customer's own accounts must register again with the new one.
