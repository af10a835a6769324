# A key change stranded a short native entry

**Found by** a model's reading, and reproduced in a unit test of the accounts only.

**Cause.** Endorsers refused the replaced key again when the door came to mend the entry.

**Fix.** An entry in the endorser's own log shows that the request came before the change, so only a deactivation stops its mending.

That holds at the door and in a new check too, which an operator that has restarted must make.

**Tests.** `TestAKeyChangeDoesNotStrandAnEnteredRequest`, `TestAnEnteredRequestIsCheckedAgainAfterAKeyChange`.

**Cost.** One more look-up in the index for each native check.
