# A held request was rejected with seven yeses, and ACME blamed its key

**Found by** a model-run test of upgrades. Three operators had begun to refuse the domain. A review had also found that a returning operator lacked its peers' reasons.

**Cause.** A stored yes beat the no on which an operator renounced. A rejection with five yeses was then taken to mean a listed key.

**Fix.** The no is stored beside the yes, which peers still need as evidence. An operator that rejects a request asks its peers for their reasons. A status shows no yes that was taken back or has lapsed.

**Tests.** `TestARejectionHasTheReasonsOfThoseWhoHadSaidYes`.

**Cost.** One call to each peer for each 256 rejections. The encoding is unchanged.
