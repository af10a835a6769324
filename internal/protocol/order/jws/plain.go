package jws

import (
	"slices"
	"strings"
)

// readPlain reads the JSON that nearly all clients write, several times as fast as a
// general decoder: an object whose members are among those named, each at most once, and are
// strings of printable ASCII with no escapes. Bit i of found says that values[i] has the
// member names[i]. For any other text it finds nothing, and the general decoder must judge.
func readPlain(text string, names, values []string) (found uint) {
	for before := "{"; ; before = "," {
		var name, value string
		if !readString(&text, before, &name) || !readString(&text, ":", &value) {
			return 0
		}
		i := slices.Index(names, name)
		if i < 0 || found>>i&1 == 1 {
			return 0
		}
		values[i], found = value, found|1<<i
		if rest, last := strings.CutPrefix(skipSpace(text), "}"); last && skipSpace(rest) == "" {
			return found
		}
	}
}

// readString takes a mark and then a plain string from the start of text.
func readString(text *string, mark string, out *string) bool {
	rest, marked := strings.CutPrefix(skipSpace(*text), mark)
	rest, opened := strings.CutPrefix(skipSpace(rest), `"`)
	value, rest, closed := strings.Cut(rest, `"`)
	for _, c := range []byte(value) {
		if c < ' ' || c > '~' || c == '\\' {
			return false
		}
	}
	*text, *out = rest, value
	return marked && opened && closed
}

func skipSpace(text string) string { return strings.TrimLeft(text, " \t\r\n") }
