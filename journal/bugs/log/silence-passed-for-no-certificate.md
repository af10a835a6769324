# Too few answers passed for "this key has no certificate"

**Found by** [a review](../../reviews/review-of-the-search-and-the-ordinary-certificate.md), and a model-run test whose `watch` missed the open batch at an export beside a dead mirror.

**Cause.** A search for the newest slice was content with one answer. A 403, an export's 404, and the 404 of a source that had restarted all counted.

**Fix.** A search of the operators needs five answers. With fewer it still reports what it finds, and then fails. A source that has reopened a batch with entries answers 503 until it has its slice again. Among sources that the user names, an export's word does not make up for a source that failed.

**Tests.** `TestSourcesThatCannotTellDoNotShowThatAKeyHasNoCertificate`. `TestOneDeadMirrorOfTwoFailsNoSearch` holds the other side.

**Cost.** With three operators down, `watch` and `revoke --compromised` say that they cannot tell. `rebuild` still gives the newest that it finds.

**Limit.** A named mirror that is cut off serves an old signed head, and cannot know it.
