# A table spelt `[[Refuse]]` dropped the refusals before it

**Found by** a model-run test of an operator's settings.

**Cause.** The parser matches keys to fields in any case, and finds repeats only in the same case. The second spelling began the list afresh.

**Fix.** Every TOML file is refused if two keys of a table differ only in case. Refusing all capitals would have stopped files that work.

**Tests.** `TestErrorsSpeakOfWhatWasTyped`.

**Cost.** Each file is parsed twice.
