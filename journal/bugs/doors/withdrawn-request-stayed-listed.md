# A withdrawn request stayed in memory while its door could not pack

**Found by** a model's review of the core, by reading.

**Cause.** Only packing cleared the door's list of idle requests.

**Fix.** The list is also cleared whenever most of it has ended.

**Tests.** `TestADoorThatCannotPackForgetsWhatIsWithdrawn`.

**Cost.** None.
