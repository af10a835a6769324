# server.pem got a certificate with no key

**Found by** an independent test of the owner's tools. The file of `--key` was replaced while a renewal waited. `server.pem` then had no key, nginx would not start, and `renew` exited with 0 for a week.

**Cause.** The key was looked for only when the certificate came, and its absence was taken to mean `--csr`.

**Fix.** The key is saved in `keys/` before the request is sent. Only `public_key` permits a certificate without its key; otherwise it is not served, and the site is due.

**Test.** `TestServesNothingWithoutItsKey`.

**Cost.** One more file for each key.
