package desk

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/protocol/line"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/request"
)

func (o *office) ask(owner line.Owner, r *request.Request) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.checkAllowance(o.claimOf(owner, r))
}

// Each address takes all that it can, in large requests and then in the smallest.
func TestThousandsOfAddressesShutNobodyOut(t *testing.T) {
	large, largeRevocation := sized(91, request.MaxNames-1), revoking("a.test")
	largeRevocation.Method, largeRevocation.Names = request.HTTP01, large.Names
	returning, stranger := line.Owner{Source: "here", Account: "returning"}, line.Owner{Source: "here"}
	usual, byKey := sized(550, 1), revoking("b.test")
	byKey.Account, byKey.Key = usual.Key, usual.Key
	for _, c := range []struct {
		addresses int
		newcomers bool // are let in too
	}{{2_000, true}, {30_000, false}} {
		inOffice(t, 0, func(o *office) {
			o.setLeft(wholeShare)
			o.Note(returning, true)
			for minute := 0; minute < 60; minute += 20 {
				if err := o.ask(stranger, usual); err != nil {
					t.Errorf("%d addresses have left nothing for minute %d: %v", c.addresses, minute, err)
				}
				for source := range c.addresses {
					for _, r := range []*request.Request{large, largeRevocation, sized(44, 0)} {
						o.send(fmt.Sprint(source), r, endless)
					}
				}
				if err := errors.Join(o.ask(returning, usual), o.ask(stranger, byKey)); err != nil {
					t.Errorf("after %d minutes of %d addresses: %v", minute, c.addresses, err)
				}
				retry, refused := errors.AsType[*api.RetryError](o.ask(stranger, usual))
				if refused && (c.newcomers || retry.After > 2*time.Minute) {
					t.Errorf("after %d minutes of %d addresses a new owner waits %v", minute, c.addresses, retry.After)
				}
				time.Sleep(20 * time.Minute)
			}
		})
	}
}

func TestADoorLetsInNoMoreRevocationsThanAreHeld(t *testing.T) {
	inOffice(t, 0, func(o *office) {
		o.setLeft(wholeShare)
		r, listed := revoking("evil.test"), 0
		for source := range 100 {
			listed += ration.Of(r).Entries * o.send(fmt.Sprint(source), r, endless)
		}
		if err := o.ask(line.Owner{Source: "here"}, r); listed > ration.EntryRoom/2 || err != nil {
			t.Errorf("a hundred addresses have %d bytes, and a neighbour gets %v", listed, err)
		}
	})
}
