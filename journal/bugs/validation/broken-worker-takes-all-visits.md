# A worker that could open no connection stayed `ok`, and took nearly all visits

**Found by** an independent test of workers. One of two ran out of files. Ten names took over 400 attempts, and up to seven good orders ended `invalid`.

**Cause.** Such a failure never reached the canary, and a worker that fails at once looks idlest.

**Fix.** After three such visits in a row a worker is `failing`, until a visit leaves the machine or 30 s have passed. Sites can cause that, so it stops no request.

**Test.** `TestAWorkerThatCanOpenNoConnectionSaysSo`. **Cost.** A broken worker gets a few visits every 30 s, which are tried again and count against nobody.
