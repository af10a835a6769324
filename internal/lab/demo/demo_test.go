package demo

import "testing"

// The story checks itself. This is the one test without a build tag that runs
// the whole product, as processes.
func TestDemo(t *testing.T) {
	if err := Run(t.Context(), t.TempDir(), t.Output()); err != nil {
		t.Fatal(err)
	}
}
