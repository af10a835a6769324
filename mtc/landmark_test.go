package mtc_test

import (
	"encoding/hex"
	"testing"

	"github.com/lantern-trust/lantern/mtc"
)

func TestLandmarkList(t *testing.T) {
	for want, batches := range map[string][]mtc.Subtree{
		"10 3\n1027\n513\n300\n5\n": {{Start: 256, End: 300}, {Start: 513, End: 513}, {Start: 1024, End: 1027}},
		"10 1\n1027\n300\n":         {{Start: 256, End: 300}, {Start: 300, End: 300}, {Start: 1024, End: 1027}},
		"10 0\n5\n":                 {{Start: 5, End: 5}},
	} {
		if got := string(mtc.LandmarkList(9, 5, batches)); got != want {
			t.Errorf("%v: got %q, want %q", batches, got, want)
		}
	}
}

func TestTrustAnchors(t *testing.T) {
	// As Chromium 156 spells 32473.1.2.1.60, and then 32473.76.4.32473.1.
	if got := hex.EncodeToString(mtc.MarshalTrustAnchors("32473.1", 60)); got != "0012"+"0781fd590102013c"+"0981fd594c0481fd5901" {
		t.Errorf("got %s", got)
	}
	for _, c := range []struct {
		body       string
		ok, ca     bool
		has, lacks []uint64
	}{
		{"000c" + "03aabb01" + "0781fd590102013c", true, true, []uint64{0, 59}, []uint64{60}},
		{"0009" + "0881fd590102018100", true, true, []uint64{127}, []uint64{128}},
		{"0005" + "0481fd5901", true, true, nil, []uint64{0}},
		{"0008" + "0781fd590101013c", true, false, []uint64{59}, []uint64{58, 60}},
		{body: "0008" + "0781fd590202013c"},   // another CA
		{body: "0008" + "0781fd590102023c"},   // another log
		{body: "0009" + "0881fd590102013c01"}, // a component too many
		{body: "0008" + "0781fd59010201bc"},   // an unfinished component
		{body: "0007" + "0481fd5901" + "05aa"},
		{body: "0005" + "0481fd5901" + "00"},
		{body: "0000"},
	} {
		body, _ := hex.DecodeString(c.body)
		a, ok := mtc.ParseTrustAnchors("32473.1", body)
		if ok != c.ok || a.CA != c.ca || a.Standalone {
			t.Errorf("%s: got %+v, %t", c.body, a, ok)
		}
		for want, batches := range map[bool][]uint64{true: c.has, false: c.lacks} {
			for _, batch := range batches {
				if a.Has(batch) != want {
					t.Errorf("%s: has batch %d: %t", c.body, batch, !want)
				}
			}
		}
	}
}

func FuzzTrustAnchors(f *testing.F) {
	f.Add(mtc.MarshalTrustAnchors("32473.1", 300), uint32(7))
	f.Fuzz(func(t *testing.T, body []byte, last uint32) {
		if a, ok := mtc.ParseTrustAnchors("32473.1", body); !ok && (a.CA || a.Has(0)) {
			t.Errorf("refused, but got %+v", a)
		}
		want := uint64(last >> 1)
		if a, ok := mtc.ParseTrustAnchors("32473.1", mtc.MarshalTrustAnchors("32473.1", want)); !ok || !a.CA || !a.Standalone || a.Last != want {
			t.Errorf("landmark %d came back as %+v", want, a)
		}
	})
}
