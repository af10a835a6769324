package config

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"regexp"
	"strings"
	"testing"
)

const minimal = `policy = "policy.toml"
keys = "/keys/operator.key"
data = "../data"
[listen]
public = ":443"
peer = "[::1]:7000"
[validation]
resolver = "127.0.0.1:53"
`

func mustParse(t *testing.T, text string) *Config {
	t.Helper()
	c, err := parse([]byte(text), "/etc/lantern")
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestDefaultsAndLayout(t *testing.T) {
	c := mustParse(t, minimal)
	if c.Policy != "/etc/lantern/policy.toml" || c.Keys != "/keys/operator.key" || c.Data != "/etc/data" || c.TLS.Key != "" || c.Listen.Admin != DefaultAdmin {
		t.Errorf("got %+v", c)
	}
	edited := "\ufeff# saved on Windows\r\n" + strings.ReplaceAll(minimal, "\n", "  \r\n\r\n\t")
	if got := mustParse(t, edited); !reflect.DeepEqual(got, c) {
		t.Errorf("an edited file gave %+v", got)
	}
}

func TestErrorsNameTheCause(t *testing.T) {
	without := func(text string) string { return strings.Replace(minimal, text, "", 1) }
	for text, want := range map[string]string{
		minimal + "resolvr = 1":                             `line 9: unknown key "validation.resolvr"`,
		minimal + `resolver = "127.0.0.2:53"`:               "resolver",
		minimal + "timeout = 30":                            `"30": write it as in "30s"`,
		minimal + `timeout = "1h"`:                          "validation.timeout",
		minimal + "[tls]\nkey = 'k'":                        "both certificate and key",
		minimal + "[[refuse]]\ndomains = ['a.test']":        "refuse 1: reason",
		minimal + "[reads]\nreaders = -1":                   "reads:",
		minimal + "[acme]\nurl = 'x'":                       "acme.url",
		minimal + "[[peer]]\nnumber = 2\naddress = 'host'":  "peer 2: address",
		minimal + strings.Repeat(peerTable, 2):              "twice",
		minimal + strings.Repeat("#", 1<<20):                "larger than",
		without(`data = "../data"`):                         "data: not set",
		without(`resolver = "127.0.0.1:53"`):                "validation.resolver: not set",
		strings.Replace(minimal, `":443"`, `":65536"`, 1):   "listen.public",
		strings.Replace(minimal, `":443"`, "\u201c:443", 1): "line 5",
		strings.Replace(minimal, "../data", "s3://b/x", 1):  `"s3://b/x" is a URL`,
		"\xff\xfep\x00":                                     "UTF-16",
	} {
		if _, err := parse([]byte(text), "/"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

const peerTable = "[[peer]]\nnumber = 2\naddress = 'host:1'\n"

// TestExample keeps deploy/config.toml the reference that it claims to be.
func TestExample(t *testing.T) {
	example, err := os.ReadFile("../../../deploy/config.toml")
	if err != nil {
		t.Fatal(err)
	}
	mustParse(t, string(example))
	full := regexp.MustCompile(`(?m)^#(\S)`).ReplaceAllString(string(example), "$1")
	c := mustParse(t, full)

	var visit func(reflect.Type)
	visit = func(table reflect.Type) {
		if table.Kind() == reflect.Slice {
			table = table.Elem()
		}
		for i := 0; table.Kind() == reflect.Struct && i < table.NumField(); i++ {
			if key, _, _ := strings.Cut(table.Field(i).Tag.Get("toml"), ","); key != "" && key != "-" {
				if !regexp.MustCompile(`(?m)^` + key + ` =|\b` + key + `\]`).MatchString(full) {
					t.Errorf("the example lacks the key %s of %v", key, table)
				}
				visit(table.Field(i).Type)
			}
		}
	}
	visit(reflect.TypeFor[Config]())

	c.Listen.Consortium = []string{"192.0.2.2:8443"} // An empty list is not written.
	written, err := c.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	if got := mustParse(t, string(written)); !reflect.DeepEqual(got, c) {
		t.Errorf("read back %+v, want %+v", got, c)
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(minimal + "timeout = '2s'\nallow_ranges = ['::1/128']\n" + peerTable))
	f.Fuzz(func(t *testing.T, data []byte) {
		c, err := parse(data, "/")
		if err != nil {
			return
		}
		first, err := c.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		if second, _ := mustParse(t, string(first)).Marshal(); !bytes.Equal(first, second) {
			t.Errorf("wrote\n%s\nand then\n%s", first, second)
		}
	})
}

func TestAnOverrideNamesADomainAsTheLimitsDo(t *testing.T) {
	dir := t.TempDir()
	list := "com\n// ===BEGIN PRIVATE DOMAINS===\npages.example.com\n// ===END PRIVATE DOMAINS===\n"
	if err := os.WriteFile(dir+"/list", []byte(list), 0o600); err != nil {
		t.Fatal(err)
	}
	const own = "public_suffix_list = 'list'\n"
	for _, c := range []struct{ list, domain, want string }{
		{own, "shop.pages.example.com", "<nil>"}, {own, "www.shop.pages.example.com", `write "shop.pages.example.com"`},
		{"", "xn--bcher-kva.test", "<nil>"}, {"", "www.example.co.uk", `write "example.co.uk"`}, {"", "www.x.test", `write "x.test"`},
		{"", "bücher.test", "Punycode"}, {"", "two.test.", "dot"}, {"", "https://four.test", "contains"}, {"", "*.five.test", "wildcard"},
	} {
		_, err := parse([]byte(minimal+c.list+"[[acme.overrides]]\nper_hour = 9\ndomain = '"+c.domain+"'"), dir)
		if !strings.Contains(fmt.Sprint(err), c.want) {
			t.Errorf("%s: got %v, want %q", c.domain, err, c.want)
		}
	}
}
