package caa

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

func TestAnAccountDigestIsTheDraftsExample(t *testing.T) {
	got := accountDigest("example.com", "NzbLsXh8uDCcd-6MNwXF4W_7noWXFZAfHkxZsRGC9Xs", "https://ca.example/acct/123")
	if got != "sha-256/5SQm7n6tPh2-PlLbCKGnViTXX5z19SCN4cPGQHSk-kw" {
		t.Error(got)
	}
}

func TestWhatAPersistentRecordAllows(t *testing.T) {
	const url, others = "https://two.test" + AccountPath + "first", "another CA or account"
	c := New([]string{"ca.test"}, []string{"https://one.test", "https://two.test"})
	claim := Claim{Domain: "a.test", Account: "first", Thumbprint: "present", Until: time.Unix(1000, 0)}
	uri, digest := "ca.test; accounturi="+url, "ca.test; accountdigest="
	for _, row := range [][2]string{
		{uri, "<nil>"},
		{"CA.test;AccountURI=" + url + "; unknown=1; unknown=2; persistUntil=1000", "<nil>"},
		{digest + accountDigest("a.test", "present", url), "<nil>"},
		{digest + accountDigest("*", "present", url), "<nil>"},
		{digest + accountDigest("b.test", "present", url), others},
		{digest + accountDigest("a.test", "first", url), others},
		{digest, others},
		{"other.test; accounturi=" + url, others},
		{uri + "x", others},
		{"ca.test; accounturi=https://other.test" + AccountPath + "first", others},
		{"ca.test", "one accounturi"},
		{uri + "; accounturi=" + url, "one accounturi"},
		{uri + "; accountdigest=" + accountDigest("*", "present", url), "one accounturi"},
		{uri + " policy=wildcard", "not written"},
		{uri + "; persistUntil=999", "has passed"},
		{uri + "; persistUntil=soon", "Unix seconds"},
		{uri + "; persistUntil=2000; persistUntil=1", "repeats"},
	} {
		if err := c.Persists(row[0], claim); !strings.Contains(fmt.Sprint(err), row[1]) {
			t.Errorf("%s: got %v, want %s", row[0], err, row[1])
		}
	}
}
