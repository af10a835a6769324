# dehydrated was lost behind a worker, at a door that was catching up

**Fixed.** dehydrated repeats no call and has no time limit, so a door serves its call again for 90 s in the place of a 503. It did not if the call came through a worker, which ended every call after 28 s.

**Fix.** A worker keeps dehydrated's calls for two minutes, and each further try has a whole hold, however long the call has waited.
The shipped HAProxy configuration sends the call to another worker every 26 s, and the core takes that for the same call. That was tested with a model of the balancer, and not with HAProxy.
