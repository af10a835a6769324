# Five rules for a site's directory

An owner runs `renew` from a timer and looks only at its exit status. Two dozen bugs each broke one of five rules, so each rule has one place in
`internal/cli/owner`.

| Rule | Where |
|---|---|
| `server.pem` is replaced only by what verifies, is not known to be revoked, and has the site's names and its key | `toServe` |
| No private key is destroyed or made more readable | `spare`, which every write and removal calls |
| The exit status goes by what is served | `alarm`, which every site passes in `leave` |
| A run ends, and no site waits for another's hook or reload | `Renew`, `reloadInGroups`, and the lanes of package `client` |
| A flag or setting is used or refused | `settings.check` and `adopt` |

## Where replaced keys go

| Option | Why not, or why |
|---|---|
| One `previous.key` | The second replacement destroys the first |
| Save a key only if no file of `certs/` has it | It is lost when that certificate expires, and a request still needs its own copy while it waits |
| **`keys/`, named by the hash of the public half** | Chosen. One mechanism serves both needs. A site with `new_key` gains about 52 files a year, of 241 bytes for P-256 |

## How a revocation is remembered

| Option | Why not, or why |
|---|---|
| Keep the window in each directory | It has every live list, and a host may have 10,000 sites |
| Only leave `server.pem` alone when there is no window | The exit status would fall from 3 to 0, and a Go server would still present the certificate |
| **A `.revoked` file, and the certificate set aside** | Chosen |

## Where two expectations meet

| Expected | What gives way |
|---|---|
| Never two DNS hook calls at once, and no site waits for another's hook | The second. See [a hook ran beside a long call](../bugs/owners/hook-beside-a-long-call.md) |
| A reload command runs once in a run, and no site waits for another | Each, by a minute. See [a reload ran twice](../bugs/owners/reload-ran-twice.md) |
| `cert.pem` is the newest certificate, and a server that reads it stays up | The first, while the newest is revoked |
| The key's group may read every file that has the key, and no key is made more readable | The first. If `key.pem` links into a closed folder, the owner lets the group in by `server.pem`. The copies in `keys/` stay private, since no server reads them |

## The seeded test

`TestRandomLife` takes one site through 50 steps for each seed: revocations, failed checks, edits, lost files, runs that are cut short and runs that reach no
operator. It checks the first three rules after each. `go test ./internal/cli/owner -run RandomLife -seeds 200` tries more than the default four.
It cuts a run short by its context. Crashes between two writes are in `TestRecoversFromACrashAnywhere` and `TestKeyAndCertificateChangeTogether`.
