# A source that forged slices stayed `up`, and passed an audit

**Found by** a model-run test of mirrors and readers.

**Cause.** A mirror asked for slices outside its ranking of sources, and an audit never asked.

**Fix.** Each failure to show a slice is judged like any other, and a source that rests is not asked. An audit verifies the slice. Only one of the batch that follows the reader's window is called wrong, since a later one may be under a policy that the reader lacks.

**Tests.** `TestASourceThatForgesASliceIsDropped` and `TestACheckpointMayBeOfTheOpenBatch`.

**Cost.** One more call in an audit.
