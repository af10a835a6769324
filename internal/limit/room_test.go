package limit

import "testing"

func TestReserveIsForThoseWhoHaveLittle(t *testing.T) {
	const little = 2
	r := Room[string]{Size: 13, Common: 10}
	release := r.Take("flood", 10, little)
	if release == nil {
		t.Fatal("a party on its own cannot have the common part")
	}
	for i, step := range []struct {
		party string
		n     int64
		want  bool
	}{{"flood", 1, false}, {"owner", 2, true}, {"owner", 1, false}, {"other", 2, false}, {"other", 1, true}} {
		if (r.Take(step.party, step.n, little) != nil) != step.want {
			t.Fatalf("step %d: taking %d for %v does not give %t", i, step.n, step.party, step.want)
		}
	}
	if release(); r.Take("owner", 7, little) == nil {
		t.Error("what was returned cannot be taken")
	}
	if _, kept := r.held["flood"]; kept {
		t.Error("a party that holds nothing takes memory")
	}
}
