# In a handover, three tools misled

**Found by** a model-run test of the operator's tools. `lantern status` and the page said nothing of a newcomer that had not started. `doctor` said that a rotating peer's key was not its peer key. The consortium's directory sent new clients to a leaver until its last second.

**Cause.** Each looked only at the policy in force, or only at health. A peer shows its next key as soon as the amendment is published.

**Fix.** `status` and the page name the newcomer. `doctor` takes the keys that the operator takes. The directory names only doors of both policies.

**Test.** `TestANewcomerThatHasNotStartedGetsAWarning`, `TestANewcomerThatHasNotStartedIsNamed`, `TestAPeerMayShowItsNextKeyInAHandover` and `TestALeaverSendsTheConsortiumsClientsToOneThatStays` failed.

**Cost.** The other doors take a leaver's share one period sooner.

**Left.** A client that names the leaver's own directory can still order there. A stock client exits at a refusal, so refusing earlier would only lose more of them.
