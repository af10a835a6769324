# An operator that no peer could hear said that it was healthy

**Found by** a model-run test under faults. With its outgoing connections dropped, its health was 200 after 80 s, requests stayed `pending`, and the consortium's directory named it.

**Cause.** A peer counted as up if its pulses arrived, whether or not it heard this operator.

**Fix.** A peer counts only while its echo of this operator's pulses [moves](../../decisions/who-counts-as-up.md).

**Tests.** `TestAPeerIsUpOnlyIfTheLinksWorkBothWays`.

**Cost.** A peer that returns counts one round of pulses later.
