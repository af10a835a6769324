package jws

import (
	"maps"
	"testing"

	"github.com/go-jose/go-jose/v4/json"
)

// FuzzPlain demands that the general decoder agree with whatever readPlain finds.
func FuzzPlain(f *testing.F) {
	names := []string{"a", "b", "c"}
	for _, plain := range []string{`{"a":"x","b":""}`, "{\n  \"b\": \"x/y\",\r\n\t\"a\" : \"}\"\n}\n"} {
		if found := readPlain([]byte(plain), names, make([][]byte, 3)); found != 0b11 {
			f.Errorf("found %b in %s", found, plain)
		}
		for i := range len(plain) + 1 {
			f.Add(plain[:i])
			for _, c := range []string{"", `"`, `\`, ",", ":", "{", "}", "a", "A", "\n", "\v", "\xff"} {
				f.Add(plain[:i] + c + plain[i:])
				f.Add(plain[:i] + c + plain[min(i+1, len(plain)):])
			}
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		values, got := make([][]byte, len(names)), map[string]string{}
		found := readPlain([]byte(text), names, values)
		if found == 0 {
			return
		}
		for i, name := range names {
			if found>>i&1 == 1 {
				got[name] = string(values[i])
			}
		}
		var want map[string]string
		if err := json.Unmarshal([]byte(text), &want); err != nil || !maps.Equal(got, want) {
			t.Errorf("got %q, and go-jose got %q, %v", got, want, err)
		}
	})
}
