package config

import (
	"bytes"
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
