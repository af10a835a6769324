# Once `key.pem` was listed, an interrupted `request` never resumed

**Found by** an independent test of the clients. Each run dropped the last one's request and receipt, and made another key. The site stayed down for one more batch each time.

**Cause.** `request` went on with a change of key only if its flags asked for one. This change had been forced on it.

**Fix.** It also goes on with one that the unfinished request's settings did not ask for, unless the owner has replaced `key.pem` since. That needs no list, so it holds
when the run reaches no source, or only the operators remember the key.

**Test.** `TestARequestResumesAfterItsKeyWasListed`. **Cost.** None.

**Not taken.** Going on with any change, as `renew` does: `request` without `--new-key` must drop one that an earlier `--new-key` began.
