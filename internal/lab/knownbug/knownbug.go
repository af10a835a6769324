// Package knownbug marks a test as expected to fail.
package knownbug

import "testing"

// Shows ends the test of a bug in docs/reference/known-issues.md or docs/design/threat-model.md. The test passes
// while failure says how the bug showed. It fails once the bug is gone, so that
// the fix turns it into an ordinary test.
func Shows(t testing.TB, failure error) {
	t.Helper()
	if failure == nil {
		t.Error("this known bug is gone: assert that, and delete its row from docs/reference/known-issues.md or docs/design/threat-model.md")
		return
	}
	t.Logf("expected to fail: %v", failure)
}
