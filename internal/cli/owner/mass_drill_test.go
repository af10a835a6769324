//go:build drill

package owner_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/mtc"
)

// runbook returns the blocks of commands in one section of the page on incidents.
func (u user) runbook(title string) (blocks []string) {
	text, err := os.ReadFile("../../../docs/operators/incidents.md")
	u.check(err)
	_, section, _ := strings.Cut(string(text), "\n## "+title+"\n")
	section, _, _ = strings.Cut(section, "\n## ")
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, -1) {
		blocks = append(blocks, match[1])
	}
	return blocks
}

// as runs commands as one operator would.
func (u user) as(operator int, ok bool, commands string) string {
	u.Helper()
	node := u.lab.Operator(operator)
	c, err := config.Load(node.Config)
	u.check(err)
	cmd := exec.CommandContext(u.Context(), "sh", "-ec", commands)
	cmd.Dir = u.dir
	cmd.Env = []string{
		"PATH=" + filepath.Dir(u.lab.Lantern) + ":" + os.Getenv("PATH"), "KEY=" + c.Keys, "DATA=" + node.Data, "CONFIG=" + node.Config,
		"REASON=Incident 7", "SINCE=2020-01-01", "SUDO_USER=alice",
	}
	out, err := cmd.CombinedOutput()
	if u.Logf("%s", out); (err == nil) != ok {
		u.Fatalf("%s: %v", commands, err)
	}
	return string(out)
}

func (u user) index(dir string) uint64 {
	der, err := userfile.Load(filepath.Join(u.dir, dir, "cert.pem"), userfile.Certificate)
	u.check(err)
	cert, err := mtc.ParseCertificate(der)
	u.check(err)
	return cert.Index
}

func (u user) awaitNotice(operator int) {
	u.Helper()
	logtest.Eventually(u, "the operator that was down fetches the notice", func() bool {
		_, err := os.Stat(filepath.Join(u.lab.Operator(operator).Data, "notice"))
		return err == nil
	})
}

// awaitWindows waits until an operator has recovered, and has so many windows beyond the last that is due.
func (u user) awaitWindows(operator int, more uint64) {
	u.Helper()
	ctx, cancel := context.WithTimeout(u.Context(), 2*time.Minute)
	defer cancel()
	want, door := u.lab.Policy.OpenBatch(time.Now())+more, client.NewOperator(u.lab.Operator(operator).URL, nil)
	if !pace.Poll(ctx, 100*time.Millisecond, func() bool {
		health, err := door.Health(ctx)
		return err == nil && !health.Recovering && health.Published >= want
	}) {
		u.Fatalf("operator %d has under %d windows", operator, want)
	}
}

func TestTheIncidentRunbook(t *testing.T) {
	lab := labtest.Start(t, labtest.Options{Scenario: `consortium = { period = "3s" }`})
	u := user{t, lab, t.TempDir()}
	u.check(os.Symlink(lab.PolicyPath, filepath.Join(u.dir, "policy.toml")))
	t.Run("sites", func(t *testing.T) {
		for _, name := range []string{"prompt.test", "absent.test", "sound.test"} {
			root := u.webRoot(name, 0)
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				user{t, lab, u.dir}.request(true, "--webroot", root, name)
			})
		}
	})
	old, sound := u.index("prompt.test"), u.index("sound.test")
	for operator := 1; operator <= 3; operator++ {
		u.want(u.as(operator, true, u.runbook("1. Halt")[0]), "has halted")
	}
	u.want(u.as(4, false, `lantern status --config "$CONFIG"`), "issuance is halted")
	u.awaitWindows(4, 0)
	u.want(u.as(4, true, u.runbook("2. Find")[0]), "Found 3 of 3")
	affected := fmt.Sprintf("\ufeff# from the fault's report\r\n%d\r\n%[2]d-%[2]d\r\n", old, u.index("absent.test"))
	u.check(os.WriteFile(filepath.Join(u.dir, "affected.txt"), []byte(affected), 0o600))
	for _, earlier := range []string{"renew.decision", "revoke.decision"} {
		u.check(os.WriteFile(filepath.Join(u.dir, earlier), nil, 0o600))
	}
	steps := append(u.runbook("3. Warn"), u.runbook("6. Revoke")...)
	if len(steps) != 6 {
		t.Fatalf("the runbook has %d blocks of commands", len(steps))
	}
	decide := func(draft, sign, submit string) string {
		u.as(1, true, draft)
		for operator := 2; operator <= 5; operator++ {
			u.as(operator, true, sign)
		}
		u.want(u.as(1, false, submit), "4 of those in force have, and 5 must")
		u.want(u.as(6, true, sign), "Approved by operators 2, 3, 4, 5, 6")
		return u.as(1, true, submit)
	}

	lab.Operator(7).Kill()
	u.want(decide(steps[0], steps[1], steps[2]), "Operators 1, 2, 3, 4, 5, 6 now ask")
	u.check(lab.Operator(7).Start())
	for operator := 1; operator <= 3; operator++ {
		u.want(u.as(operator, true, u.runbook("4. Resume")[0]), "has resumed")
	}
	time.Sleep(2 * lab.Policy.Period) // until the notice's time is over
	out, err := u.command("renew", "--timeout", "1m", "prompt.test", "sound.test").CombinedOutput()
	if u.check(err); u.index("prompt.test") == old || u.index("sound.test") != sound {
		t.Fatalf("lantern renew must renew only the site that the notice names:\n%s", out)
	}
	u.awaitNotice(7)
	u.verify("absent.test", "absent.test")
	u.want(u.as(1, true, u.runbook("5. Replace")[0]), `The reason is "Incident 7"`)

	u.want(u.as(4, false, `lantern rebuild --policy policy.toml --entry 99999999`), `HTTP status 400: "`)

	lab.Operator(2).Kill()
	lab.Operator(3).Kill()
	u.want(decide(steps[3], steps[4], steps[5]), "All of it is revoked")
	u.refused("absent.test", "absent.test")
	u.verify("prompt.test", "prompt.test")
	u.verify("sound.test", "sound.test")
	u.want(u.as(1, true, steps[5]), "Nothing to do")
	u.want(u.as(1, false, steps[3]), "nothing to decide")

	lab.Operator(1).Kill() // Its lines must be on its disk.
	account := fmt.Sprintf("ENTRY=%d\n%s", old, u.runbook("7. Account for it")[0])
	report := u.as(1, true, account) + u.as(4, true, account)
	for _, text := range []string{
		`"event":"halt","reason":"Incident 7","user":"alice"`, `"event":"resume","user":"alice"`, `"event":"sign-decision","user":"alice"`,
		`"event":"notice","reason":"Incident 7","approvers":[2,3,4,5,6]`, `"event":"revocation"`,
		`approved by operators 2, 3, 4, 5, 6: "Incident 7"`, "Revoked     yes", "prompt.test  http-01  passed",
	} {
		u.want(report, text)
	}
	u.want(u.as(4, true, `lantern explain --config "$CONFIG" sound.test/cert.pem`), "Revoked     no")
	u.want(u.as(4, false, `lantern explain --config "$CONFIG" --entry 99999999`), "no live entry 99999999")
}
