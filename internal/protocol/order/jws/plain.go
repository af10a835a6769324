package jws

import (
	"bytes"
	"encoding/binary"
	"slices"
)

// keyMember is the one member whose value is an object.
const keyMember = "jwk"

// readPlain reads the JSON that nearly all clients write, several times as fast as a
// general decoder: an object whose members are among those named, each at most once, and are
// strings of printable ASCII with no escapes. Bit i of found says that values[i] has the
// member names[i]. A [keyMember] is an object of such strings, and its value is its text. For any
// other text it finds nothing, and the general decoder must judge.
func readPlain(text []byte, names []string, values [][]byte) (found uint) {
	for before := byte('{'); ; before = ',' {
		name, rest := readString(text, before)
		var value []byte
		if string(name) == keyMember {
			value, rest = readObject(after(rest, ':'))
		} else {
			value, rest = readString(rest, ':')
		}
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

// readObject takes an object of plain strings from the start of text. If it is not there, rest is nil.
func readObject(text []byte) (object, rest []byte) {
	text = skipSpace(text)
	rest = text
	for before := byte('{'); rest != nil; before = ',' {
		_, rest = readString(rest, before)
		_, rest = readString(rest, ':')
		if end := after(rest, '}'); end != nil {
			return text[:len(text)-len(end)], end
		}
	}
	return nil, nil
}

// readString takes a mark and then a plain string from the start of text. If they are not there, rest is nil.
func readString(text []byte, mark byte) (value, rest []byte) {
	value, rest, _ = bytes.Cut(after(after(text, mark), '"'), []byte{'"'})
	const ones, tops = 0x0101010101010101, 0x8080808080808080
	tail := value
	for ; len(tail) >= 8; tail = tail[8:] { // A byte that is too low borrows, and one that is too high has its top bit, or gains it.
		if word := binary.LittleEndian.Uint64(tail); (word|(word+ones)|(word-' '*ones)|((word^'\\'*ones)-ones))&tops != 0 {
			return nil, nil
		}
	}
	for _, c := range tail {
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
