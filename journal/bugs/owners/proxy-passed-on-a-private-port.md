# Behind the proxy, nginx sent visitors to its own port

**Found by** a model-run test of the owner's manual. `/docs` led to `http://NAME:8080/docs/`.

**Cause.** nginx makes a redirect from its own scheme and port, and the proxy passed that on.

**Fix.** A `Location` with the scheme, port and path of `--to`, and the visitor's host, becomes one for the visitor's host over HTTPS. So does Apache's, which has the visitor's port.

At first the host of `--to` counted too. A model's review pointed out that a login which ends at a program on the visitor's own `localhost:8080` then never got there. The web server is never told that name, so such a redirect is now left alone.

**Tests.** `TestARedirectToTheWebServersOwnPortLeadsToTheProxy`.

**Cost.** A web server cannot send a visitor from HTTPS to plain HTTP at the same name.
