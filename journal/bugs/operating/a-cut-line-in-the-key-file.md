# A full disk could leave a key file that no start would read

**Found by** a model's reading of the code. A test then cut the line.

**Cause.** The line that names the key's log is appended before its first signature. One that was cut short counted as damage.

**Fix.** The digits that were written still bind the key, and the whole line is added after them. A line with anything but digits is still damage.

**Tests.** `TestAKeySignsForOneLog`. It wanted the cut line refused. It now wants the key to refuse another log and sign for its own.

**Cost.** None.
