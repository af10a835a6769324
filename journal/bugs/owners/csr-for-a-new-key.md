# A CSR for a new key locked browsers out for a day

**Cause.** With `--csr` the server is given its key beside `server.pem`, so only a certificate for the newest key counted as usable, and it was served at once.

| Option | |
|---|---|
| Keep the old certificate for the day | The timer then changes the certificate at night, and cannot change the key. The reload fails, and the next restart takes the server down |
| **Refuse, before anything is sent** | Chosen. The error says to use a new directory, and to move the server's two paths together |

It is not refused if what is served is revoked, nearly over, for other names, or has no compact form yet: then no browser loses anything.

**Test.** `TestACSRForANewKeySkipsNoDay`.
