# One bit in `accounts.db` ate all memory at every start

**Found by** a model-run test of backups and disks. The operator grew from 26 MiB to over 1,100 in half a minute, answered no call for accounts, and was healthy.

**Cause.** When bbolt frees a page, it lists each page that the header says continues it, with no bound. The guard waited for a panic that never came.

**Fix.** Each page on a key's path must end within the file, and before a write so must the root and the list of free pages. Otherwise the file is set aside and fetched again.

**Tests.** `TestAPageThatRunsPastTheFileIsDamage`.

**Cost.** One comparison for each page on a path.
