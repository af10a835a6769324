# `lantern rebuild` gave an older certificate while a validator lagged

**Found by** a model-run test of the owner's tools. A site renewed with the same key, and five operators validated it. With one of them down, every `rebuild` wrote the last batch's certificate and exited 0. With all up and busy, 4 of 150 did.

**Cause.** Only the newest slice is served, as soon as any five have signed it. If that lacked one of the entry's validators, the entry counted as one that does not verify, and the search went on to older batches.

**Fix.** For such an entry the sources are asked for its request's status, and the certificate in that is verified. Failing that, the open batch counts as unread. The search tries three times, and then fails, unless the batch has closed. An entry for other names than `--name` is still passed over.

At first it still took an older entry of the open batch, which a model-run test of the fix found.

**Tests.** `TestRebuildGivesNoOlderCertificateWhileAValidatorLags`, `TestRebuildTakesFromAnOperatorWhatTheNewestSliceCannotProve`.

**Cost.** Mirrors have no statuses. With only those as sources, or an entry that its validators have yet to sign, `rebuild` fails after 3 s until the close, unless `--batch` names an earlier batch.
