# A first `--dns-persist` always failed, and certbot's account could not be used

**Found by** [a model-run test of the manual](../../reviews/adoption-from-the-manual.md).

**Cause.** The command made an account, printed its record, and asked at once. certbot keeps its key as a JSON Web Key.

**Fix.** At a terminal, a run that has made the account waits for Enter. Any private key may be a JSON Web Key.

**Tests.** `TestAFirstRunWaitsForItsRecord`, `TestCertbotsAccountKeyCanBeRead`.

**Cost.** `mtctls` now links go-jose, through the reader of keys.

**Not taken.** Polling the owner's resolver shows one name server of several, and has it cache the denial.

**Left.** A script makes its record first, and gives `--account`. lego still needs a second record, which [has no cure](../validation/a-door-dictated-a-persistent-record.md).
