package native

import "testing"

func TestADoorDoesNotOutrunTheFifthValidator(t *testing.T) {
	b := opened(t)
	for n := 1; n <= leastLead+1; n++ {
		if b.Outruns() {
			t.Fatalf("it stops after %d names", n-1)
		}
		b.a = ask(n)
		b.Open(b.a.ID, b.a.Request)
		b.say(yes, 1, 2, 3, 4)
	}
	if !b.Outruns() {
		t.Error("it goes on, though no request has a quorum's passes")
	}
	if b.say(yes, 5); b.Outruns() {
		t.Error("it waits for earlier sites, though a quorum has passed the last")
	}
}
