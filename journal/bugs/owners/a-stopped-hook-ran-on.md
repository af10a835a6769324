# A stopped DNS hook's children ran on

**Found by** a model-run test of the owner's manual. `--timeout` ended the manual's hook while its `nsupdate` was slow. That added its TXT record after the next run's cleanup, so the record stayed.

**Cause.** Only the hook's own process was killed. `watch --exec` did the same.

**Fix.** On Linux, its descendants are stopped and then killed. A server that has detached itself is none of those.

**Not chosen.** A process group for the hook is simpler, but a hook could then not ask at the terminal. Reload commands are left as they were: to kill a restart half way, or the server that it has just started, would take the site down.

**Test.** `TestAStoppedHookLeavesNoChild`.

**Cost.** A few reads of `/proc` at each such stop. A child that runs as another user, as under `sudo`, still runs on. So does one that a shell has put in the background, if Ctrl-C ends that shell first.
