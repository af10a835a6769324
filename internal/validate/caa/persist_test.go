package caa

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/request"
)

func TestAnAccountDigestIsTheDraftsExample(t *testing.T) {
	got := request.AccountDigest("example.com", "NzbLsXh8uDCcd-6MNwXF4W_7noWXFZAfHkxZsRGC9Xs", "https://ca.example/acct/123")
	if got != "sha-256/5SQm7n6tPh2-PlLbCKGnViTXX5z19SCN4cPGQHSk-kw" {
		t.Error(got)
	}
}

func TestWhatAPersistentRecordAllows(t *testing.T) {
	const url, others = "https://two.test" + AccountPath + "first", "another CA or account"
	c := New([]string{"ca.test"}, []string{"https://one.test", "https://two.test"})
	claim := Claim{Domain: "a.test", Account: "first", Thumbprint: "present", Until: time.Unix(1000, 0)}
	uri, digest := "ca.test; accounturi="+url, "ca.test; accountdigest="
	good := digest + request.AccountDigest("*", "present", url)
	for _, row := range [][2]string{
		{uri, "no accounturi"},
		{"CA.test;AccountDigest=" + good[len(digest):] + "; unknown=1; unknown=2; persistUntil=1000", "<nil>"},
		{digest + request.AccountDigest("a.test", "present", url), "<nil>"},
		{good, "<nil>"},
		{digest + request.AccountDigest("b.test", "present", url), others},
		{digest + request.AccountDigest("a.test", "first", url), others},
		{digest, others},
		{"other." + good, others},
		{good + "x", others},
		{digest + request.AccountDigest("*", "present", "https://other.test"+AccountPath+"first"), others},
		{"ca.test", "one accountdigest"},
		{good + good[len("ca.test"):], "one accountdigest"},
		{good + "; accounturi=" + url, "no accounturi"},
		{good + " policy=wildcard", "not written"},
		{good + "; persistUntil=999", "has passed"},
		{good + "; persistUntil=soon", "Unix seconds"},
		{good + "; persistUntil=2000; persistUntil=1", "repeats"},
	} {
		if err := c.Persists(row[0], claim); !strings.Contains(fmt.Sprint(err), row[1]) {
			t.Errorf("%s: got %v, want %s", row[0], err, row[1])
		}
	}
}
