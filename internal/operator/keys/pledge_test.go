package keys_test

import (
	"os"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
)

func TestKeysSignUnderNoEarlierPolicy(t *testing.T) {
	f := newKeyFile(t)
	amended, _ := f.first.Amend(policytest.Amendment(f.first, policytest.Evict(4)), 10)
	rival, _ := f.first.Amend(policytest.Amendment(f.first, policytest.Evict(3)), 10)
	file, err := os.OpenFile(f.path, os.O_WRONLY|os.O_APPEND, 0)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	if _, err := file.WriteString("\nSigns under no policy before 12ab"); err != nil { // as a power cut leaves it
		t.Fatal(err)
	}
	if err := f.load().Pledge(amended); err != nil {
		t.Fatal(err)
	}
	if err := f.load().CheckPledges(amended); err != nil {
		t.Errorf("the keys refused their policy: %v", err)
	}
	if err := f.load().CheckPledges(f.first); err == nil {
		t.Error("the keys took the founding policy")
	}
	if err := f.load().CheckPledges(rival); err == nil {
		t.Error("the keys took a rival of their policy")
	}
}
