# An address's part grew with the capacity

**Found by** arithmetic, when the default `capacity` went from one million to 48.

**Cause.** An address got a sixteenth of its door's share, which is now 16 GB a batch if the disk has room. So one address could store 7 GB an hour through seven doors, where it could store 150 MB.

**Fix.** Its part stops at the old 21 MB. An override now raises that at the native door too.

**Test.** `TestAPayersPartDoesNotGrowWithTheCapacity`.

**Cost.** Under a policy with a raised `capacity`, a native provider past 20,000 certificates a batch at one door now needs an override.
