# A key that a worker had passed was tested again

With one worker each and two operators dead, one door issued about 230 certificates a second of the 310 that it was offered (5f34ac04, 11 cores, `reissue.toml` with one name for each order). No process was short of CPU. A dump of its goroutines had 1,820 finalize calls waiting for their seal, and 355 after it. The first guess was a window on parcels, and it was wrong.

An endorser tests a parcel's RSA keys side by side, and then grants its orders one after another, in the belief that the tests are remembered. The core remembered only the tests that it had run itself. So each grant of an order with an RSA key waited for a round trip to the worker, whose link gathers messages for 2 ms each way.

The core now also remembers a worker's passes. `TestWorkerTestsAnAccountsKey` fails without that.
