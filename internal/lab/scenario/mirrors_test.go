package scenario

import (
	"strings"
	"testing"
)

func TestMirrorGroupsAreChecked(t *testing.T) {
	for table, want := range map[string]string{
		`kind = "lazy"`:                            "kind is",
		`kind = "current", count = -1`:             "count must be",
		`kind = "wrong"`:                           "fault is",
		`kind = "current", fault = "frozen"`:       "only a wrong mirror",
		`kind = "behind", at = "1s"`:               "for goes with",
		`kind = "crashing", for = "1s", at = "1s"`: "at goes with",
	} {
		if _, err := Parse([]byte("mirror = [{" + table + "}]")); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", table, err, want)
		}
	}
}
