# `doctor` passed a widened listener that met another program's port

**Found by** a model, as the limit of [an earlier fix](doctor-passes-what-cannot-start.md).

**Cause.** A trial bind fails for the running operator's own socket too, so that failure was passed over.

**Fix.** In that case `doctor` looks in the kernel's table of sockets for a listener that is not the operator's.

**Tests.** `TestAWidenedListenerMeetsAnotherProgramsPort`.

**Cost.** None. It needs Linux.
