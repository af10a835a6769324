//go:build drill

package upgrade

import "testing"

func TestUpgradeFromTheSecondRelease(t *testing.T) {
	b := buildFrom(t, pledgingCommit)
	runAtOnce(t, map[string]func(*testing.T){
		"one by one": b.rollUnderLoad, "by power cuts": b.rollByPowerCuts, "authorizations revoke": b.revokeByAuthorizations,
		"and back": func(t *testing.T) { b.goBack(t, true) },
	})
}

const thirdCommit = "0c3b93cb3a8829db709d624472bf498b27ca07da"

func TestUpgradeFromTheThirdRelease(t *testing.T) {
	b := buildFrom(t, thirdCommit)
	runAtOnce(t, map[string]func(*testing.T){
		"one by one": b.rollUnderLoad, "by power cuts": b.rollByPowerCuts, "and back": func(t *testing.T) { b.goBack(t, false) },
	})
}

func runAtOnce(t *testing.T, drills map[string]func(*testing.T)) {
	for name, drill := range drills {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			drill(t)
		})
	}
}

// rollUnderLoad upgrades one operator in each batch, so that every mix of the two builds
// closes a batch, with requests, orders and revocations on their way at each restart.
func (b builds) rollUnderLoad(t *testing.T) {
	c := b.found(t, `
event = [
  { action = "restart", operators = [3], batch = 1, at = "2s" },
  { action = "restart", operators = [1], batch = 2, at = "4.5s" },
  { action = "restart", operators = [6], batch = 3, at = "1.3s" },
  { action = "restart", operators = [2], batch = 4, at = "3s" },
  { action = "restart", operators = [7], batch = 5, at = "0.1s" },
  { action = "restart", operators = [4], batch = 6, at = "1.3s" },
  { action = "restart", operators = [5], batch = 7, at = "2s" },
]
revocation = [
  { batch = 2, by_account = 3, by_key = 3, compromised = 2, strangers = 2 },
  { batch = 3, by_account = 3, by_key = 3, compromised = 2, strangers = 2 },
  { batch = 4, by_account = 3, by_key = 3, compromised = 2, strangers = 2 },
  { batch = 6, by_account = 3, by_key = 3, compromised = 2, strangers = 2 },
  { batch = 8, by_account = 3, by_key = 3, compromised = 2, strangers = 2 },
]`+busyOwners+`batches = 9`)
	c.drive()
	c.run(c.current, "", append([]string{"audit", "--policy", c.PolicyPath}, c.URLs()...)...)
}

// rollByPowerCuts has this build start from what the release had synced, and no more.
func (b builds) rollByPowerCuts(t *testing.T) {
	b.found(t, `
event = [
  { action = "power-cut", operators = [1, 2], batch = 0, at = "3s", for = "0.2s" },
  { action = "power-cut", operators = [3, 4], batch = 1, when = "precommitted", for = "0.2s" },
  { action = "power-cut", operators = [5, 6, 7], batch = 3, at = "2s", for = "0.2s" },
]`+busyOwners+`batches = 5`).drive()
}

// busyOwners ends in its table load. Their sites are slow, so that checks are under way.
const busyOwners = `
class = [{ behavior = "not-found", share = 0.1, expect = "rejected" }]
consortium = { period = "5s" }
bounds = { publish = "30s" }

[load]
sizes = [100]
acme = 0.5
names = { 1 = 70, 2 = 20, 8 = 10 }
methods = { http-01 = 70, dns-01 = 30 }
keys = { p256 = 80, ed25519 = 10, rsa2048 = 10 }
rsa_accounts = 0.1
host_latency = { median = "200ms" }
drain = "60s"
`
