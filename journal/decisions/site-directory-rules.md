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

## Where the rules and an owner's expectations part

Each row has an expected-to-fail test in `known_test.go` of `internal/cli/owner` or `client`.

| Expected | Why not both |
|---|---|
| Never two DNS hook calls at once, and no site waits for another's hook | With one call running, a second either waits or overlaps. Killing the first fails hooks that wait for their provider. So sites take turns, and a call that has run for a minute may have another program beside it. Each side loses something |
| A reload command runs once in a run | Site A's files have changed, and B shares its command and awaits a batch. One reload for both makes A wait for B, for three hours if B fails. It does run once if no order is awaited, or if only the orders of one batch change files |
| The key's group may read every file that has the key | If `key.pem` links into a folder that shuts the group out, a readable copy makes the key more readable than it was |

One more is a choice, for which a cure exists and has not been tried. The copy of the current key in `keys/` is mode 600: it outlives `key.pem`, so each run would have to
bring its permissions into line, and close it when the key is replaced.

## The seeded test

`TestRandomLife` takes one site through 50 steps for each seed: revocations, failed checks, edits, lost files, runs that are cut short and runs that reach no
operator. It checks the first three rules after each. `go test ./internal/cli/owner -run RandomLife -seeds 200` tries more than the default four.
It cuts a run short by its context. Crashes between two writes are in `TestRecoversFromACrashAnywhere` and `TestKeyAndCertificateChangeTogether`.
