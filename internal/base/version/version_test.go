package version

import (
	"os"
	"strings"
	"testing"
)

func TestTheChangelogBeginsWithThisRelease(t *testing.T) {
	text, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	_, newest, _ := strings.Cut(string(text), "\n## ")
	number, _, _ := strings.Cut(newest, ":")
	if !strings.HasPrefix(String(), number+" (") {
		t.Errorf("the program says %q, and the changelog %.20q", String(), number)
	}
}
