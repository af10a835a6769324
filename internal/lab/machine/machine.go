// Package machine ends a test that needs what this machine does not have.
package machine

import (
	"os"
	"testing"
)

// Lacks skips the test. With LANTERN_NO_SKIP, which .ci/run sets, it fails it.
func Lacks(t testing.TB, format string, args ...any) {
	t.Helper()
	if os.Getenv("LANTERN_NO_SKIP") != "" {
		t.Fatalf("this test needs "+format, args...)
	}
	t.Skipf("this test needs "+format, args...)
}
