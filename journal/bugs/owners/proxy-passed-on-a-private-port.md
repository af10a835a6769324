# Behind the proxy, nginx sent visitors to its own port

**Found by** a model-run test of the owner's manual. `/docs` led to `http://NAME:8080/docs/`.

**Cause.** nginx makes a redirect from its own scheme and port, and the proxy passed that on.

**Fix.** A `Location` with the scheme, port and path of `--to`, and its host or the visitor's, becomes one for the visitor's host over HTTPS. So does Apache's, which has the visitor's port.

**Tests.** `TestARedirectToTheWebServersOwnPortLeadsToTheProxy`.

**Cost.** A web server cannot send a visitor from HTTPS to plain HTTP at the same name. Nor can it send one to the visitor's own machine at the very address of `--to`.
Leaving that redirect alone was built, and undone: in a model-run test, a web server that names its own address then sent visitors there. The two have the same bytes, as a test showed.

**A sibling.** A model-run test found that nginx's `server_name_in_redirect` names another of the site's names, and that a `Location` with no path was missed. Any of the proxy's sites at the explicit port of `--to` is now mended too: `TestARedirectToAnotherSiteAtThatPortLeadsToTheProxyToo`.

**Fixed since.** Only the owner can tell the two apart, so `--keep-local-redirects` says which is meant. It is off by default, since a web server that names itself is far commoner. `TestAnOwnerCanKeepARedirectToTheVisitorsOwnMachine` replaces the test of the known bug.
