package rules

import (
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"
)

const smallList = `// VERSION: 2030-02-03_04-05-06_UTC
// ===BEGIN ICANN DOMAINS===
com
brandnew
*.shops.brandnew and a remark
!own.shops.brandnew
рф
// ===END ICANN DOMAINS===
// ===BEGIN PRIVATE DOMAINS===
pages.com
// ===END PRIVATE DOMAINS===
`

// asSaved returns a text as different editors save it.
func asSaved(text string) map[string]string {
	return map[string]string{
		"plain":      text,
		"no last LF": strings.TrimSuffix(text, "\n"),
		"BOM":        "\ufeff" + text,
		"CRLF":       strings.ReplaceAll(text, "\n", "\r\n"),
		"CR":         strings.ReplaceAll(text, "\n", "\r"),
		"UTF-16":     must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)),
	}
}

func TestReadSuffixes(t *testing.T) {
	for how, text := range asSaved(smallList) {
		s := must(readSuffixes(strings.NewReader(text), time.Time{}, nil))
		for name, want := range map[string]string{
			"a.brandnew": "", "a.xn--p1ai": "", "pages.com": "", "*.own.shops.brandnew": "",
			"*.shops.brandnew": "stand directly", "a.shops.brandnew": "is a public", "a.org": "top-level",
		} {
			expect(t, how+": "+name, s.Name(name), want)
		}
		published := time.Date(2030, 2, 3, 4, 5, 6, 0, time.UTC)
		if s.Stale(published.Add(SuffixListLife)) || !s.Stale(published.Add(SuffixListLife+time.Second)) {
			t.Errorf("%s: the date is %v", how, s.Date)
		}
	}
	for text, want := range map[string]string{
		"":                             "not a whole",
		smallList[:len(smallList)-20]:  "not a whole",
		"<html>Not found</html>":       "line 1",
		"com\r\n*x\r\n" + smallList:    "line 2",
		"com\n\n*.\n" + smallList[10:]: "line 3",
	} {
		_, err := readSuffixes(strings.NewReader(text), time.Time{}, nil)
		expect(t, text, err, want)
	}
	if BuiltInSuffixes(nil).Date.IsZero() {
		t.Error("the built-in list has no date")
	}
}

func TestDomains(t *testing.T) {
	s := BuiltInSuffixes([]string{"test"})
	for name, want := range map[string][2]string{
		"a.b.example.co.uk":  {"example.co.uk", "example.co.uk"},
		"www.a.duckdns.org":  {"duckdns.org", "a.duckdns.org"},
		"github.io":          {"github.io", "github.io"},
		"www.a.leeds.sch.uk": {"a.leeds.sch.uk", "a.leeds.sch.uk"},
		"www.city.kobe.jp":   {"city.kobe.jp", "city.kobe.jp"},
		"www.a.test":         {"a.test", "a.test"},
		"com":                {"com", "com"},
		"a.nowhere":          {"a.nowhere", "a.nowhere"},
	} {
		if got := [2]string{s.RegisteredDomain(name), s.Domain(name)}; got != want {
			t.Errorf("%s: got %s, want %s", name, got, want)
		}
	}
}

func TestHost(t *testing.T) {
	s := BuiltInSuffixes(nil)
	for host, want := range map[string]string{
		"s3.amazonaws.com": "", "my_site.example.com": "", "r3---sn-a.example.com": "", "a-.example.com": "", "gov.uk": "", "xn--ls8h.la": "",
		"localhost": "top-level", "a.internal": "top-level", "192.0.2.1": "IP address", "*.example.com": "wildcard", "a b.com": "only letters",
	} {
		expect(t, host, s.Host(host), want)
	}
}

func FuzzSuffixes(f *testing.F) {
	f.Add(smallList, "a.b.shops.brandnew")
	f.Fuzz(func(t *testing.T, list, name string) {
		if s, err := readSuffixes(strings.NewReader(list), time.Time{}, nil); err == nil && !strings.HasSuffix(name, s.Domain(name)) {
			t.Fatalf("%q is under %q", name, s.Domain(name))
		}
	})
}
