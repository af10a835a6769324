package ending_test

import (
	"bytes"
	"errors"
	"testing"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/ending/endingtest"
	"github.com/lantern-trust/lantern/internal/protocol/seal/sealtest"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/request"
)

var (
	change       = sealtest.Change
	deactivation = sealtest.Deactivation
)

func id(n int) string { return sealtest.Account(n).Thumbprint }

func TestADoorCanChangeNothingOfAnEnding(t *testing.T) {
	other := sealtest.Account(9)
	for name, forge := range map[string]func(*ending.Ending){
		"another account":        func(e *ending.Ending) { e.Account = other.Thumbprint },
		"another old thumbprint": func(e *ending.Ending) { e.Thumbprint = other.Thumbprint },
		"another old key":        func(e *ending.Ending) { e.Key = other.SPKI },
		"another new thumbprint": func(e *ending.Ending) { e.NextThumbprint = other.Thumbprint },
		"another new key":        func(e *ending.Ending) { e.Next = other.SPKI },
		"no signature":           func(e *ending.Ending) { e.Signed = nil },
		"another call":           func(e *ending.Ending) { e.Signed = sealtest.Account(1).Sign(ending.PathAccount+id(1), `{}`) },
	} {
		for _, e := range []*ending.Ending{change(1, 1, 2), deactivation(1, 1)} {
			if err := e.Check(); err != nil {
				t.Fatal(err)
			}
			if forge(e); e.Check() == nil {
				t.Errorf("an ending passes with %s", name)
			}
		}
	}
	unsigned := ending.Unsigned(id(1), id(2))
	if err := unsigned.Check(); err != nil {
		t.Error(err)
	}
	if unsigned.NextThumbprint = id(3); unsigned.Check() == nil {
		t.Error("a change passes that nobody has signed")
	}
}

func TestTheLogKeepsNoContacts(t *testing.T) {
	owner := sealtest.Account(1)
	e, err := ending.Read(owner.SPKI, owner.Sign(ending.PathAccount+id(1), `{"status":"deactivated","contact":["mailto:a@a.test"]}`))
	if err != nil {
		t.Fatal(err)
	}
	var w wire.Writer
	if ending.WriteRecords(&w, []ending.Record{e.Record(1)}); bytes.Contains(w, []byte("payload")) {
		t.Errorf("the record has the owner's call: %q", w)
	}
	if e := change(1, 1, 2); !bytes.Equal(e.Record(1).Signed, e.Signed) {
		t.Error("the record of a change lacks the call, which an order's proof needs")
	}
}

func TestNoClientCanSendAnEndingAsARequest(t *testing.T) {
	if _, err := request.Parse(change(1, 1, 2).Request(7).Append(nil)); err == nil {
		t.Error("it parses")
	}
}

func FuzzParseRequest(f *testing.F) {
	for _, e := range []*ending.Ending{change(1, 1, 2), deactivation(1, 1), ending.Unsigned(id(1), id(2))} {
		encoded := e.Request(7).Append(nil)
		if _, err := ending.ParseRequest(encoded); err != nil {
			f.Fatal(err)
		}
		f.Add(encoded)
		f.Add(encoded[:len(encoded)-1])
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		if r, err := ending.ParseRequest(b); err == nil {
			e := ending.Of(r)
			if _ = e.Check(); !bytes.Equal(e.Request(r.Batch).Append(nil), b) {
				t.Error("an ending has two encodings")
			}
		}
	})
}

func TestWhatTheLogCanTake(t *testing.T) {
	table := endingtest.New()
	table.Add(change(1, 1, 2), change(1, 2, 3), deactivation(4, 4))
	for key := 100; key < 100+ending.MaxKeys-1; key++ {
		table.Add(change(100, key, key+1))
	}
	last := 100 + ending.MaxKeys - 1
	for name, test := range map[string]struct {
		e    *ending.Ending
		want error
	}{
		"a first change":                      {change(5, 5, 6), nil},
		"a third change":                      {change(1, 3, 6), nil},
		"a deactivation by the present key":   {deactivation(1, 3), nil},
		"a repeat":                            {change(1, 1, 2), ending.ErrLogged},
		"an unsigned repeat":                  {ending.Unsigned(id(4), id(4)), ending.ErrLogged},
		"a second change of a key":            {change(1, 1, 6), ending.ErrEnded},
		"a deactivation by a former key":      {deactivation(1, 2), ending.ErrEnded},
		"a change after a deactivation":       {change(4, 4, 6), ending.ErrEnded},
		"a change to another's present key":   {change(5, 5, 3), ending.ErrTaken},
		"a change to a deactivated key":       {change(5, 5, 4), ending.ErrTaken},
		"a change back":                       {change(1, 3, 1), ending.ErrTaken},
		"a change to the same key":            {change(5, 5, 5), ending.ErrTaken},
		"a given key as its own account":      {deactivation(3, 3), ending.ErrOtherAccount},
		"a stranger that claims an account":   {deactivation(1, 6), ending.ErrEarly},
		"a key too many":                      {change(100, last, 6), ending.ErrTooManyKeys},
		"a deactivation with the last of all": {deactivation(100, last), nil},
	} {
		if got := ending.Judge(table, test.e); !errors.Is(got, test.want) {
			t.Errorf("%s: got %v, want %v", name, got, test.want)
		}
	}
	for account, want := range map[int]int{1: 2, 2: 0, 4: 1, 5: 0} {
		if history, err := ending.History(table, id(account)); len(history) != want || err != nil {
			t.Errorf("account %d has %d endings, want %d: %v", account, len(history), want, err)
		}
	}
}
