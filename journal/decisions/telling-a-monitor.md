# Telling a monitor

**The problem.** Tried as a monitor would, `lantern watch` only printed lines. A restart searched 14 days again, nothing called anyone, and any listed key passed for any domain. So a provider could not see one customer's key in another's certificate.

**Delivery.** Two designs were weighed, and the second was built.

| | For | Against |
|---|---|---|
| Call the hook in the search, and move the place only then | No queue | A hook that is down, or one entry that it refuses, stops the search and its metrics |
| Save the untold surprises with the place | One file, replaced whole, is the only commit. A crash repeats work and loses none | A long backlog is rewritten at each save |

A surprise that is refused goes to the back. A redirect is a failure, since Go would follow it with a GET that tells nothing and may answer 200.

**What was listed** is needed to report a later revocation. At about 250 bytes an entry, 200,000 entries in the place's file would be 50 MB at each save. So each batch has a file that only grows, and the place says how many of its bytes count. Without that, a crash between the two writes would mark a surprise as seen that was never queued.

**A new domain** was not searched for before the place. The state keeps the domains, and an addition starts again from the oldest live batch. That delays new entries by one search. Searching the past beside the present would need two places, and was not built.

**Keys.** `--key` counts for every domain, as documented. `--site` now counts for each certificate's own names. A list of domains for each key would be quadratic for one key that 100,000 domains share, so the pairs are a set.

**Measured** at 9f8346be, on ten shared cores: at 1,500 entries a second, across a close and with two operators down, the search for 100,000 domains reported each entry within 10.0 s. That is its pause, which was 30 s. The hook's time is not in it.

**Not covered.** A known entry that is revoked is printed, and is no surprise: owners revoke their own.
