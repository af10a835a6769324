# Errors in TOML files named a letter that was not there, or a Go field

**How it showed.** A no-break space after `=`, as pasted from a web page, gave `unexpected character U+00C2 'Â'`. `per_source = "5000"` gave `cannot decode TOML string into struct field config.Intake.PerSource of type int`.

**Cause.** `tomlfile.Decode` passed the parser's words on. The parser takes the first byte of a UTF-8 character for a letter, and knows keys by their Go names.

**Fix.** For a syntax error, the character is read from the file, and named with its column if it is not ASCII. For a value, the document is walked beside the Go type, and the error has the key as typed and what it takes.
An unknown key is shown with any look-alike letter escaped.

**Tried first.** Looking up the key that the parser reports. It stops at an inline table, and for a bare number where a duration belongs it gives no key at all. That last error still has no line, but now has its key.

**Test.** `TestErrorsSpeakOfWhatWasTyped`, which failed before.
