package statuspage

import "testing"

func TestASerialNumberIsTakenAsToolsPrintIt(t *testing.T) {
	for _, text := range []string{
		"281474976711083 (0x10000000001ab)", "        Serial Number: 281474976711083 (0x10000000001ab)\n", "Serial Number: 281474976711083",
		"0x10000000001ab", "(0x10000000001ab)", "10000000001AB", "serial=010000000001AB", "01 00 00 00 00 01 ab",
		"Serial Number:\n            01:00:00:00:00:01:ab", "Serial Number (hex): 010000000001ab",
	} {
		if q := parseText(text); q.entry == nil || *q.entry != 0x1ab {
			t.Errorf("%q is read as %+v", text, q)
		}
	}
}
