package jws

import (
	"bytes"
	"slices"
)

// readPlain reads the JSON that nearly all clients write, several times as fast as a
// general decoder: an object whose members are among those named, each at most once, and are
// strings of printable ASCII with no escapes. Bit i of found says that values[i] has the
// member names[i]. For any other text it finds nothing, and the general decoder must judge.
func readPlain(text []byte, names []string, values [][]byte) (found uint) {
	for before := byte('{'); ; before = ',' {
		name, rest := readString(text, before)
		value, rest := readString(rest, ':')
		i := slices.IndexFunc(names, func(n string) bool { return n == string(name) })
		if rest == nil || i < 0 || found>>i&1 == 1 {
			return 0
		}
		text, values[i], found = rest, value, found|1<<i
		if rest := after(text, '}'); rest != nil && len(skipSpace(rest)) == 0 {
			return found
		}
	}
}

// readString takes a mark and then a plain string from the start of text. If they are not there, rest is nil.
func readString(text []byte, mark byte) (value, rest []byte) {
	value, rest, _ = bytes.Cut(after(after(text, mark), '"'), []byte{'"'})
	for _, c := range value {
		if c < ' ' || c > '~' || c == '\\' {
			return nil, nil
		}
	}
	return value, rest
}

// after returns what follows a mark at the start of text, or nil.
func after(text []byte, mark byte) []byte {
	if text = skipSpace(text); len(text) == 0 || text[0] != mark {
		return nil
	}
	return text[1:]
}

func skipSpace(text []byte) []byte {
	for len(text) > 0 && (text[0] == ' ' || text[0] == '\t' || text[0] == '\r' || text[0] == '\n') {
		text = text[1:]
	}
	return text
}

// OnlyMember returns the value of a JSON object's one member, if that is a plain string with the given name. Otherwise the general decoder must judge.
func OnlyMember(text []byte, name string) []byte {
	var value [1][]byte
	if readPlain(text, []string{name}, value[:]) == 0 {
		return nil
	}
	return value[0]
}
