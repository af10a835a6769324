# In an idle consortium a rebuilt operator is forgetful for three closes

**Found by** a model-run test of the runbooks, which promise two.

**Cause.** The first slice after a start may have been proposed before it, so only the second and third count. An idle log has no slices but its closes.

**What was tried.** A restarted operator asked for three empty slices, by its pulse's `Waiting`. In package `slicer` that ended the wait within ten seconds.
It also changed the outcome of six tests of catching up and of liars, which count slices, and it makes every restart write to the log. It was not kept.

**Fix.** It asks for one empty slice, once the first that counts was a close. No other test changed.

**Test.** `TestInAnIdleLogARebuiltOperatorIsForgetfulForTwoCloses`.

**Cost.** At most one empty slice for each start.
