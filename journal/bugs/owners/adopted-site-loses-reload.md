# A site with no renewal.toml lost --reload

**Found by** an independent test of the owner's tools. The flag ran once and was not recorded, so the server's certificate expired while each run exited with 0.

**Cause.** Only the challenge, account and key were adopted.

**Fix.** `--reload` and `--new-key` are recorded too. Two siblings are refused: `--force` for an installed site, and `account` beside `certificate`.

**Test.** `TestNoSettingIsDropped`.

**Cost.** `renew --force` exits with 2 if it covers an installed site.
