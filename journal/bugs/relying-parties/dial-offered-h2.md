# `dial.Transport` offered HTTP/2, and spoke HTTP/1.1

**Found by** a model-run test of Go clients. With `h2` in the config, every call to a server that has it failed.

**Cause.** The config's protocols went into the hello as they were.

**Fix.** The transport offers only `http/1.1`.

**Tests.** `TestTransportOffersOnlyWhatItSpeaks`.

**Cost.** It cannot call a server that has only HTTP/2, as before.
