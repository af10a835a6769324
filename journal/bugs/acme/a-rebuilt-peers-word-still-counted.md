# A rebuilt peer's word still counted

**Fixed.** One peer stored a door's commit number. The door was cut off, and the peer was rebuilt from four that lacked the number. When three more had stored it, the door counted five and said `deactivated`.
If the door was then restored beside one liar, no honest answer need have the number, and the authorization was open again. `TestAPeerThatWasRebuiltSinceItsWordConfirmsNothing` staged it.

**The fix.** Five must have the number at one moment. A peer's answer names its life and the ask. It had the number at every ask that was made after its first answer arrived, up to the last that it has answered in that life.
The door confirms once five such spans share an ask. Any rebuild of one of them begins after that, and so hears from an honest keeper.

| Option | Fault |
|---|---|
| Peers tell the door who has restarted | A liar could void honest answers for ever, unless starts were signed and stored |
| A rebuilt peer does not count at the door's next start | With two operators out, the door would never learn whether its disk is old |
| Answers lapse, and a start waits that long | Every start is slower, and slow links never confirm |
| Peers copy the numbers again each minute | It shortens the gap, and does not close it |

The cost: one more round trip before a failure or a deactivation is told, and about 30 lines. A door confirms one number at a time, so a failure can also wait for the one before. Neither was timed on real processes.

A registration is also stored at five with one answer each. There the feeds bring it to a rebuilt peer without any door's help, from everyone that has it.
