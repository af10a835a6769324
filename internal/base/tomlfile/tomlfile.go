// Package tomlfile reads the TOML files that people edit: strictly, and with
// errors that name the line.
package tomlfile

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// MaxSize is the size of the largest file that Decode parses.
const MaxSize = 1 << 20

// Decode parses data into v. Unknown and repeated keys are errors.
func Decode(data []byte, v any) error {
	if len(data) > MaxSize {
		return fmt.Errorf("larger than %d bytes", MaxSize)
	}
	if bytes.HasPrefix(data, []byte("\xff\xfe")) || bytes.HasPrefix(data, []byte("\xfe\xff")) {
		return errors.New("saved as UTF-16: save it as UTF-8")
	}
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	err := toml.NewDecoder(bytes.NewReader(data)).DisallowUnknownFields().Decode(v)
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown key %+q", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if err != nil {
		return explain(data, reflect.TypeOf(v), err)
	}
	var document map[string]any
	_ = toml.Unmarshal(data, &document) // It has just parsed.
	return checkCase(document)
}

// checkCase refuses two spellings of one key. The parser gives both to one field, and the second drops what the first set.
func checkCase(value any) (err error) {
	switch value := value.(type) {
	case []any:
		for _, item := range value {
			err = cmp.Or(err, checkCase(item))
		}
	case map[string]any:
		spelt := map[string]string{}
		for _, key := range slices.Sorted(maps.Keys(value)) {
			if other, ok := spelt[strings.ToLower(key)]; ok {
				return fmt.Errorf("the keys %+q and %+q differ only in case: write keys in lower case", other, key)
			}
			spelt[strings.ToLower(key)], err = key, cmp.Or(err, checkCase(value[key]))
		}
	}
	return err
}

// A Duration is written as text with its unit, such as "1.5s". It is a struct
// so that a bare number is an error, and not a count of nanoseconds.
type Duration struct{ time.Duration }

// MarshalText implements encoding.TextMarshaler.
func (d Duration) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Duration) UnmarshalText(text []byte) (err error) {
	if d.Duration, err = time.ParseDuration(string(text)); err != nil {
		return fmt.Errorf(`%w: write it as in "30s" or "1h"`, err)
	}
	return nil
}
