# A visitor could leave the path of `--to`

**Found by** a model-run test of the proxy's fixes. With `--to http://127.0.0.1:8080/public`, `/../staff/` gave nginx's `/staff/`.

**Cause.** The two paths were joined as they came.

**Fix.** If `--to` has a path, a call with a `..` segment gets 400, in any encoding that a web server undoes once.

**Tests.** `TestAVisitorStaysBelowThePathOfTheWebServer`.

**Cost.** With a path in `--to`, a harmless `/a/../b` is refused too.
