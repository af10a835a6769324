package owner

import (
	"os"
	"testing"
)

func TestRenewalKeepsPreviousCertificate(t *testing.T) {
	r := &run{Job: Job{Dir: t.TempDir()}}
	for _, text := range []string{"first", "second", "third", "third"} {
		if err := r.replaceCertificate([]byte(text)); err != nil {
			t.Fatal(err)
		}
	}
	for file, want := range map[string]string{certificateFile: "third", previousFile: "second"} {
		if got, err := os.ReadFile(r.path(file)); string(got) != want {
			t.Errorf("%s holds %q, want %q: %v", file, got, want, err)
		}
	}
}
