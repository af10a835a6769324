# A liar's junk proofs spent every honest door's budget for checks

**Found by** a model-run test with a mock traitor. It asked its peers about 3,000 failing requests, each with 32 KiB of junk as its proof, and sent them properly signed to each honest door. Native issuance stopped everywhere.

**Cause.** A request's ID leaves out the proof. A checker kept the first asker's copy, and priced every later door by it.

**Fix.** The price leaves out the proof, and so does the copy that is kept. Only an ACME revocation needs it, and there the door that sent it pays until the check ends.

**Tests.** `TestALiarsProofCostsOnlyTheLiar`. `TestALiarTakesOnlyItsOwnBudget` filled the budget with proofs. It now uses long names, and adds up what is really kept.

**Cost.** One more copy and parse of each request at each checker: `BenchmarkAskAndDrop` takes 1.0 µs, and took 0.35 µs at `3e43c57d`.
