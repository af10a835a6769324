# False alarms of the simulator's auditor

| Seed | It said | Cause | Now |
|---|---|---|---|
| 912104, `--amend --revoke`, at c1eeb27e | A yes rested on a check that was too old | The check was 26,436 s old, within the limit. The operator's clock had gone back, and the simulator put an older check in its place before the yes left | The auditor also knows the check as of the yes |
| 69, `--revoke` | A yes to another door's parcel contradicted the order's stamp | The own door bound the order after that yes, and before it left | It is audited when it is given |
| 920060, `--revoke`, at 38dcdf94 | An operator signed while it was recovering | It served its own old signature, which a peer had given back | Recovery is audited where the key is used, as it also was before, and no longer where a signature is sent |
| 9406516, at 6e824685 | An operator voted for no proposal | It was the leader. It synced its proposal, lost power before that left, and prevoted for it after its restart. The auditor knew only the bodies that had been sent | A leader's own vote may be for a body that its disk has synced, which is then audited like any other |
