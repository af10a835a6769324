package userfile

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"golang.org/x/net/idna"
)

// Name returns a DNS name as certificates hold it: in lower-case A-labels, with
// no trailing dot. It may start with the wildcard "*.". Whether the name may be
// certified is for the operators to say.
func Name(typed string) (string, error) {
	base, wild := strings.CutPrefix(strings.TrimSpace(typed), "*.")
	if strings.ContainsRune(base, utf8.RuneError) {
		return "", fmt.Errorf("%q is not a DNS name: it is not UTF-8 text", typed)
	}
	if i := strings.IndexFunc(base, isSlip); i >= 0 {
		return "", fmt.Errorf("%q is not a DNS name such as www.example.com: it cannot have %q there", typed, base[i])
	}
	name, err := idna.Lookup.ToASCII(base)
	if err == nil {
		// Package idna encodes some labels that it then refuses to decode.
		_, err = idna.Lookup.ToASCII(name)
	}
	if err != nil {
		return "", fmt.Errorf("%q is not a DNS name: %w", typed, err)
	}
	name = strings.TrimSuffix(name, ".")
	if slices.Contains(strings.Split(name, "."), "") {
		return "", fmt.Errorf("%q is not a DNS name: it has an empty label", typed)
	}
	if wild {
		name = "*." + name
	}
	return name, nil
}

// isSlip reports whether r is ASCII that no name has. Package idna would give only its number.
func isSlip(r rune) bool {
	return r < utf8.RuneSelf && !unicode.IsLetter(r) && !unicode.IsDigit(r) && r != '-' && r != '.'
}

// Words yields, with its line's number, each word of a list that white space or commas
// set apart, and in which # starts a comment.
func Words(data []byte) iter.Seq2[int, string] {
	return func(yield func(int, string) bool) {
		for i, line := range lines(data) {
			line, _, _ = strings.Cut(line, "#")
			for word := range strings.FieldsFuncSeq(line, func(r rune) bool { return r == ',' || unicode.IsSpace(r) }) {
				if !yield(i+1, word) {
					return
				}
			}
		}
	}
}

// Names parses a list of names, as Words reads it. It returns them as Name does, sorted and unique.
func Names(data []byte) ([]string, error) {
	var names []string
	for line, typed := range Words(data) {
		name, err := Name(typed)
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
		names = append(names, name)
	}
	if len(names) == 0 {
		return nil, errors.New("the list has no names")
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}
