# One entry, two paths: the owner's tools in format 3

**Problem.** Until format 2 the standalone form was the compact one with signatures, so a site kept the compact form and knew a certificate by its bytes. In format 3 the standalone form comes first, and its path leads to
the log as of a slice. Without its signatures it never verifies. The compact form's path exists only after the close.

## How a site gets the compact form

| Option | |
|---|---|
| Ask the door again | Needs the request's ID, which an ACME client's certificate does not have, and that door |
| Keep part of the standalone path | Its lower hashes change if the entry's bundle was still open |
| **Read it from the log** | Chosen: the window, the outline, the edge and one bundle, from any source, all checked. `Builder` keeps them, so sites of one batch share all but the bundle |

It needs no signature by the entry's validators, so one that has died since does not matter. The view has that one's signature on the slice.

## What `server.pem` has on a site's first day

In format 2 it has the standalone form, which suits everyone: Chromium ignores signatures on a subtree that it trusts. In format 3 no form does.

| Form | Go client that cannot fetch a window | Chromium with the batch |
|---|---|---|
| Standalone | Loads | `ERR_CERT_AUTHORITY_INVALID`, for ever |
| Compact | Fails until it has the batch | Loads |

The compact form is served as soon as it exists, since the first kind can fetch and the second cannot. A site that has an older certificate keeps that for the 25 hours, as before.

Those count from the run that made the compact form, if that is over an hour after the close: the batch may have been published late, and nothing in a view says when. With the timer that adds up to four hours.

A `Selector` has no policy. It takes the close from the file's `Arrived` line, or else from the odd hour in a validity of 14 days and one hour.

## Chromium 156

`TestFormat3InChromium` uses a log that goes from format 2 to 3, and then to draft 9.

| Certificate | Result |
|---|---|
| Compact, of format 2, or from either subtree of a format 3 batch | Loads |
| Compact, with a validator that signed only a later slice of its batch | Loads |
| The same, beyond that slice; or revoked | `ERR_CERT_REVOKED` |
| A slice's standalone form | `ERR_CERT_AUTHORITY_INVALID`, `VerifySignedData failed` |
| Draft 9 | `ERR_CERT_AUTHORITY_INVALID`, `No matching issuer found` |

**A trap.** A batch's left subtree can start before earlier batches do. Listed in the batches' order, the subtrees crash the browser at its start. They must be sorted by start and then by end.
Such a subtree also has earlier batches' entries, which is harmless: the profile refuses by serial number.

## Go at draft 9

Go 1.26's `crypto/x509` refuses the issuer's name: `unsupported string type: 13`. A `Selector` builds its own leaf, so a server works. A `crypto/tls` client parses the certificate before any callback, and so cannot connect
(`TestKnownBugAGoClientCannotParseDraft9`). Package `verify` is not affected.
