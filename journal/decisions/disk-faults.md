# Disk faults that reach every file

## The problem

The lab's power cut wrapped the write-ahead log's directory, and took back the writes that it saw. The public log, ACME's
files, the evidence and the observations were written with package `os`, so every drill treated them as if each write were
synced at once. A full disk did reach them, through a limit on file size. But no scenario filled a disk under ACME orders or
restarted an operator on one, and the write-ahead log always failed first.

## Options

Only the last was built.

| Option | For | Against |
|---|---|---|
| FUSE, or a seccomp supervisor | Strikes the unchanged `lantern` binary, and bbolt too | Linux only, and needs a device or a system call that containers often withhold |
| Pass every create, write, rename and remove through an interface | Like the old wrapper | A store that forgets the interface looks perfectly durable, which is how the gap arose |
| See only what is synced, and take back all the rest | A store that forgets the seam loses its data. The product changes in few places | Needs a second name for each file, to undo removals |

`internal/storage/disk` is the seam: one function that opens a file. `internal/lab/volatile` notes each file's length when it is
synced, and each folder's names. The operator sends that to its supervisor and dies, and the supervisor makes the tree match.
The operator cannot do it, since it cannot stop those of its goroutines that write with `os`.

One kind of cut was not enough. Observations are never synced, so their files simply vanished, and nothing ever read a torn
one. With `keep_metadata`, names and lengths survive and the bytes are zeros.

## What it found

Scenarios are blunt here: with six other copies, a lost file usually heals unseen. So `volatiletest.Strike` also fails one store
at each of its calls in turn. Only the last bug below showed in a scenario. None broke a promise in any run.

| Bug | Seen by | Fix |
|---|---|---|
| Evidence was never synced. After a full disk it stayed in memory only, beside an empty file | Reading the code; `cabinet_test.go` now strikes it | Written whole and synced, and tried again every second |
| If the log store's first start failed before it synced its own folder's name, no later start did. Likewise, a batch that a killed process had named and not synced counted as staged | The first by `Strike`: a cut then took the whole store | Every start syncs the folders |
| bbolt's first write of `accounts.db`, cut short at 4 KiB, made every later start fail; at 8 KiB, crash with SIGBUS | Cutting the file by hand | Made under another name. A start no longer writes to it |
| Zeros at the end of an observation file were reported as damage | A test of every cut | They are its end. A hole in the middle is still damage |
| An operator that was stopped on a full disk exited with a failure | `full-folders.toml`, in both of two runs | Closing the orders' store does not repeat an old write's error |

## Can the drills fail?

Each fault was planted by a build overlay, and each scenario was run once.

| Planted | `acme-power-cuts` | `crash-all` | `Strike` |
|---|---|---|---|
| A file is renamed without being synced | fails | fails | fails for the log and the evidence |
| Its folder is not synced afterwards | fails | fails | fails for those and the accounts |
| ACME orders go round the seam | fails | passes: it has no orders | does not cover them; the simulated disk does |

## What is left

bbolt syncs with system calls of its own, so the lab can lose the name of `accounts.db` and fill its disk, but not tear its pages.

A full folder was at first recorded as `full-disk`. The independent checker then failed the run, because operators "which could not
write" gave receipts. They could: their write-ahead logs had room. It is now an action of its own.
