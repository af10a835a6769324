# An account that all refused got a certificate, since it had changed its key

**Found by** a model-run test of the checks of sites. Every operator added `[[refuse]]` with the account's URL while its site was slow to answer. All seven then endorsed it.

**Cause.** The URL was compared only when a check began. The endorsement and the native door knew only the signer's thumbprint.

**Fix.** Both look the account up, and compare every key that it has had. That covers ACME orders too.

**Tests.** `TestARefusalOfAnAccountOutlastsItsKey`, `TestAnEndorserChecksTheProofTheRulesAndTheRation`.

**Cost.** One more look-up of the account for each request, only at an operator that refuses some account.
