# A renewal.toml with no dns_wait waited 0 s

**Found by** an independent test of the owner's tools. The request was sent as soon as the hook had run.

**Cause.** The default of 30 s was only the flag's.

**Fix.** The default is applied where the solver is made, and `0s` is recorded when it is asked for. In a lab it is at most three quarters of a period, or no request could arrive in time. Relative paths start from the site's directory, as the other settings' do.

**Test.** `TestNoSettingIsDropped`.

**Cost.** A site that was requested with `--dns-wait 0` by an earlier release may wait 30 s.
