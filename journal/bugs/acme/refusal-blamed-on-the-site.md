# Three operators' refusal was blamed on the site

**Found** with lego, at a front door that did not itself refuse the domain. After the operators' reason, the error told the owner to check every server, CDN region and name server.

**Cause.** That advice was the default whenever some operators passed a name and others did not.

**Fix.** For `rejectedIdentifier` it says that the decision is those operators' own. **Test.** `TestARefusalIsNotBlamedOnTheSite`.
