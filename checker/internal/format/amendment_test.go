package format

import (
	"bytes"
	"errors"
	"os"
	"testing"
)

// In the product's record, window 1 has operator 8 replace 1, and gives 2 new keys.
func TestEveryPartOfARecordCounts(t *testing.T) {
	text, badPolicy := os.ReadFile("testdata/policy.toml")
	record, badRecord := os.ReadFile("testdata/amendment.bin")
	p, err := ParsePolicy(string(text))
	if err := errors.Join(badPolicy, badRecord, err); err != nil {
		t.Fatal(err)
	}
	for i := 0; i < len(record); i += 1 + min(i/100, 60) {
		bad := bytes.Clone(record)
		if bad[i] ^= 1; p.Amend(bad) == nil {
			t.Fatalf("byte %d of %d can be changed", i, len(record))
		}
	}
	if err := errors.Join(p.Amend(record), p.Amend(record)); err != nil {
		t.Fatal(err)
	}
	if p.Amendments() != 1 || p.MembersAt(2) != SetOf(1, 2, 3, 4, 5, 6, 7) || p.MembersAt(3) != SetOf(2, 3, 4, 5, 6, 7, 8) {
		t.Errorf("batch 2 has operators %v, and batch 3 %v", p.MembersAt(2), p.MembersAt(3))
	}
}
