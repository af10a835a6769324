package worker

import (
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
)

func TestAWorkerThatCouldCheckNothingDoesNotStart(t *testing.T) {
	c := new(Config)
	c.Validation.PublicSuffixList = filepath.Join(t.TempDir(), "missing")
	if err := Run(t.Context(), c, slog.New(slog.DiscardHandler)); !strings.Contains(fmt.Sprint(err), "public_suffix_list") {
		t.Errorf("got %v", err)
	}
}
