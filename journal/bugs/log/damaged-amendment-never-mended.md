# A running mirror never noticed a damaged record of an amendment

**Found by** an independent test of mirrors. After one flipped byte, every export failed until the mirror was restarted.

**Cause.** Records are served from memory, and the scrub did not read them. **Fix.** It compares each with memory, and writes it again.

**Test.** `TestTheScrubMendsARecord`. **Cost.** None to speak of. Nothing else was tried.
