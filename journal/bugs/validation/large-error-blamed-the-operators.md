# A name server's large error was blamed on the operators

**Found by** a model-run test of the fixes to the owner's tools. All seven said `serverInternal`, and the client sent its request again for six periods.

**Cause.** [The test for a lost answer](blocked-dns-over-tcp.md) took any large reply for an answer.

**Fix.** An error is none. A server could still [feign a loss on purpose](a-name-server-feigned-an-operators-fault.md). Keeping the type `dns` and changing only the reason was tried. It cures that, but blames a good site for a real block again, which takes no malice.

**Tests.** `TestALargeAnswerThatOnlyTheResolverCannotFetchBlamesNoSite`.

**Cost.** None that is known.
