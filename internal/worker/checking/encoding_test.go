package checking

import (
	"encoding"
	"net/netip"
	"reflect"
	"slices"
	"strconv"
	"testing"
)

// fill gives every field that is sent a value of its own, so that one that the encoding forgets or swaps shows.
func fill(v reflect.Value, n *int, falseAt int) {
	*n++
	switch address := netip.AddrFrom4([4]byte{192, 0, 2, byte(*n)}); {
	case v.Type() == reflect.TypeOf(address):
		v.Set(reflect.ValueOf(address))
	case v.Type() == reflect.TypeFor[netip.AddrPort]():
		v.Set(reflect.ValueOf(netip.AddrPortFrom(netip.AddrFrom16(address.As16()), uint16(*n))))
	case v.Kind() == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), n, falseAt)
	case v.Kind() == reflect.Struct:
		for field, value := range v.Fields() {
			if !slices.Contains([]string{"Lost", "Crowded", "Port", "Lookup"}, field.Name) { // which stay in their process
				fill(value, n, falseAt)
			}
		}
	case v.Kind() == reflect.Slice, v.Kind() == reflect.Array:
		if v.Kind() == reflect.Slice {
			v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		}
		for i := range v.Len() {
			fill(v.Index(i), n, falseAt)
		}
	case v.Kind() == reflect.String:
		v.SetString(strconv.Itoa(*n))
	case v.Kind() == reflect.Bool:
		v.SetBool(*n != falseAt)
	default:
		v.Set(reflect.ValueOf(*n).Convert(v.Type()))
	}
}

func filled[T any](falseAt int) *T {
	var item *T
	fill(reflect.ValueOf(&item).Elem(), new(int), falseAt)
	return item
}

func TestEveryFieldCrossesTheLink(t *testing.T) {
	for falseAt := range 100 {
		for sent, got := range map[encoding.BinaryAppender]encoding.BinaryUnmarshaler{
			filled[task](falseAt): new(task), filled[report](falseAt): new(report), new(task): new(task), new(report): new(report),
		} {
			b := must(sent.AppendBinary(nil))
			if err := got.UnmarshalBinary(b); err != nil || !reflect.DeepEqual(sent, got) {
				t.Fatalf("sent %+v, got %+v, %v", sent, got, err)
			}
			if got.UnmarshalBinary(b[:len(b)-1]) == nil || got.UnmarshalBinary(append(b, 0)) == nil {
				t.Fatalf("a byte more or less than %x is taken", b)
			}
		}
	}
}

func FuzzReport(f *testing.F) {
	f.Add(must(filled[report](0).AppendBinary(nil)))
	f.Fuzz(func(t *testing.T, b []byte) {
		var first, second report
		if first.UnmarshalBinary(b) != nil {
			return
		}
		if err := second.UnmarshalBinary(must(first.AppendBinary(nil))); err != nil || !reflect.DeepEqual(first, second) {
			t.Errorf("%+v became %+v, %v", first, second, err)
		}
	})
}
