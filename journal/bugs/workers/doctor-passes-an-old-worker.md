# `doctor` passed a worker that believes a permissive resolver

**Found by** an independent test of upgrades, with a worker of `0c3b93c`. **Cause.** That release does not ask its resolver for a bogus name, and the core could not tell releases apart.

**Fix.** A worker says that it asks. The core's health marks one that does not as `credulous`, and `doctor` fails.

**Not taken.** Giving it no work, or calling the core impaired: upgrading a core would then stop its checks, or take it out of its balancer. So such a worker checks as it did until it is upgraded.

**Tests.** `TestAWorkerOfAnEarlierReleaseIsKnownToBeCredulous`, `TestACredulousWorkerFailsItsCore`. **Cost.** One field, which an older core ignores.
