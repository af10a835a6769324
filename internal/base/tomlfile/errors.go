package tomlfile

import (
	"bytes"
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	"github.com/pelletier/go-toml/v2"
)

// explain says what is wrong in the terms of the file. The parser speaks of Go's types,
// and takes the first byte of a UTF-8 character for a letter.
func explain(data []byte, target reflect.Type, err error) error {
	var place string
	var row, column int
	var key toml.Key
	if bad, ok := errors.AsType[*toml.DecodeError](err); ok {
		row, column = bad.Position()
		place, key = fmt.Sprintf("line %d: ", row), bad.Key()
	}
	var said string
	var document map[string]any
	if toml.Unmarshal(data, &document) == nil {
		said = misfit(document, target, nil, key)
	} else if row > 0 {
		said = oddCharacter(bytes.SplitN(data, []byte("\n"), row+1)[row-1], column-1)
	}
	return errors.New(place + cmp.Or(said, strings.ReplaceAll(err.Error(), "toml: ", "")))
}

// oddCharacter describes the character outside ASCII that a line's error at an offset is
// likely due to: the one there, or else a curly quote. It returns "" for none.
func oddCharacter(line []byte, at int) string {
	if at >= len(line) || line[at] < utf8.RuneSelf || !utf8.RuneStart(line[at]) && utf8.Valid(line) {
		code, _, _ := bytes.Cut(line, []byte("#"))
		if at = bytes.IndexFunc(code, func(r rune) bool { return unicode.In(r, unicode.Pi, unicode.Pf) }); at < 0 {
			return ""
		}
	}
	r, size := utf8.DecodeRune(line[at:])
	column := utf8.RuneCount(line[:at]) + 1
	switch {
	case size == 1:
		return fmt.Sprintf("column %d is not UTF-8 text: save the file as UTF-8", column)
	case !unicode.IsPrint(r):
		return fmt.Sprintf("column %d has %U, which looks like a space or cannot be seen: delete it, or type a plain space", column, r)
	}
	return fmt.Sprintf("column %d has %#U, which is not the plain ASCII character that it may look like: type it again", column, r)
}

// misfit describes a part of the value at key that type t cannot hold, or returns "". It
// looks only along the path within, as far as that goes.
func misfit(value any, t reflect.Type, key, within toml.Key) (said string) {
	for t.Kind() == reflect.Pointer {
		t = t.Elem()
	}
	if table, ok := value.(map[string]any); ok && isTable(t) {
		for _, name := range slices.Sorted(maps.Keys(table)) {
			if field := member(t, name); said == "" && field != nil && (len(key) >= len(within) || within[len(key)] == name) {
				said = misfit(table[name], field, append(slices.Clip(key), name), within)
			}
		}
		return said
	}
	if list, ok := value.([]any); ok && t.Kind() == reflect.Slice && isTable(t.Elem()) {
		for _, item := range list {
			said = cmp.Or(said, misfit(item, t.Elem(), key, within))
		}
		return said
	}
	// The parser itself judges one value.
	alone, _ := toml.Marshal(map[string]any{"V": value})
	err := toml.Unmarshal(alone, reflect.New(reflect.StructOf([]reflect.StructField{{Name: "V", Type: t}})).Interface())
	name := strings.Trim(strconv.Quote(strings.Join(key, ".")), `"`)
	switch {
	case err == nil:
		return ""
	case isText(t) && t != reflect.TypeFor[time.Time]() && !strings.HasPrefix(err.Error(), "toml: cannot "):
		return name + ": " + strings.TrimPrefix(err.Error(), "toml: ") // the type's own words
	}
	return name + " must be " + describe(t, name)
}

func isTable(t reflect.Type) bool {
	return t.Kind() == reflect.Map || t.Kind() == reflect.Struct && !isText(t)
}

func member(table reflect.Type, name string) reflect.Type {
	if table.Kind() == reflect.Map {
		return table.Elem()
	}
	for _, field := range reflect.VisibleFields(table) {
		tag, _, _ := strings.Cut(field.Tag.Get("toml"), ",")
		if field.IsExported() && (strings.EqualFold(tag, name) || tag == "" && strings.EqualFold(field.Name, name)) {
			return field.Type
		}
	}
	return nil
}

func isText(t reflect.Type) bool {
	unmarshaler := reflect.TypeFor[encoding.TextUnmarshaler]()
	return t.Implements(unmarshaler) || reflect.PointerTo(t).Implements(unmarshaler)
}

// describe says how a value of type t is written.
func describe(t reflect.Type, key string) string {
	switch zero := reflect.Zero(t); {
	case t.Kind() == reflect.Pointer:
		return describe(t.Elem(), key)
	case t == reflect.TypeFor[time.Time]():
		return "a time such as 2027-01-01T00:00:00Z"
	case isText(t) || t.Kind() == reflect.String:
		return "text in quotes"
	case t.Kind() == reflect.Bool:
		return "true or false, without quotes"
	case zero.CanUint() && t.Bits() < 64:
		return fmt.Sprintf("a whole number from 0 to %d, without quotes", uint64(1)<<t.Bits()-1)
	case zero.CanUint():
		return "a whole number from 0 up, without quotes"
	case zero.CanInt():
		return "a whole number, without quotes"
	case zero.CanFloat():
		return "a number, without quotes"
	case t.Kind() != reflect.Slice && t.Kind() != reflect.Array:
		return fmt.Sprintf("a table, under [%s]", key)
	case isTable(t.Elem()):
		return fmt.Sprintf("a list of tables, each under [[%s]]", key)
	}
	return "a list in square brackets, each item " + describe(t.Elem(), key)
}
