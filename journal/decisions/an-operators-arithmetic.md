# An operator's arithmetic

The aim was to halve what an operator spends on key tests, signatures and handshakes. **It is missed: about a sixth went,** which is an estimated 3% of an operator, and only 1.2% of that was kept.
Shares are of all seven operators and their workers, in two profiles of `reissue.toml` at 620 a second, at a81975a7.

| Part | Share |
|---|---|
| The Fermat test | 6.8 to 7.6% |
| Owners' signatures, with reading their keys | 4.5 to 6.0% |
| Handshakes at the door | 3.3 to 7.0% |
| Reading a JWS; reading a CSR; its signature; the quick key tests | 1.5; 0.9; 0.5; 0.6% |

## Is anything done twice?

- **No key is tested twice.** The load has about 320 new RSA keys a second, and the kernel's time was that of 44 groups. So groups are about nine tenths full. Both numbers are estimates, from the mix and the profile.
- **No signature is checked twice.** A door remembers its own finalize calls, and a serving worker leaves those to a checking one.
- A call is parsed twice, by the worker and the core. A worker also forgot the key of an account that it had just seen register, and had to be asked again.
- RSA's set-up for each call is 0.3%.
- **Half of the Fermat tests are of accounts' keys.** The Baseline Requirements ask it only of certified keys. It stays: the owners' pages promise it, and whoever can forge an account's signature can revoke,
  and can use its dns-persist-01 records. Dropping it would save nearly 3%, as much as all below.

## What was kept

Times are medians of runs in turn on a crowded machine. Each gain in the last column is that ratio times the share, and was not measured in a whole run by itself.

| Change | Before | After | Of an operator |
|---|---|---|---|
| One routine squares a modulus. Its sums stay in registers for a row of blocks, and the diagonal makes half of its products. Eight keys, ms | 2.29 | 1.84 | 1.2% |
| A worker learns a key as it registers | | | One trip to the core for each new account |

The kernel makes 4,840 multiplications for a square, and this processor needs 0.15 ns for each. That is 1.49 ms for a group, so it now runs at 81% of the limit.

In three whole runs each, with the shortcuts below and the lab's changes too, all seven took 25.8 ms (24.2 to 26.8) against 27.0 (25.3 to 27.9). That agrees with the estimate, but is within the noise.

## What was built and taken out

[These shortcuts](../experiments/keys-and-requests-without-reflection.patch) took only exact forms, and left all else to the general readers. Fuzz tests held each to those, and a second reader found no difference.
But a shortcut must gain 2% by itself to take a library's place, and none does. They were 220 lines of second parsers between an owner's signature and a yes.

| Change | Before | After | Of an operator |
|---|---|---|---|
| The usual CSR is read without reflection, µs | 7.7 | 1.3 | 0.7% |
| So are the usual JWK and SubjectPublicKeyInfo: a new account's message, µs | 36 | 8 | 0.9% |
| Strings are checked eight bytes at a time, and a message is hashed in place: `BenchmarkParse`, µs | 3.9 | 3.1 | 0.3% |

## What was not built

All gains here are estimates.

| Idea | Why not |
|---|---|
| Eight P-256 or RSA signatures at once | All signatures together are 4.5 to 6%, so it cannot gain the 5% that curve code of our own must. Two thirds are checked at a door, about one each millisecond, so a wait of 3 ms fills two lanes. A group costs 112 µs, and a check with a table 45. Whole parcels would gain 1.2% |
| An RSA signature in one lane of the Fermat kernel | 0.6%, and our own assembly would decide a yes |
| Karatsuba, and folding with a table of the modulus | 16% fewer multiplications, but sums of 52-bit limbs must be carried first. About 0.5% |
| A test for perfect powers in place of the GCD | 0.5%, and it would pass other moduli that the GCD factors |
| A faster X25519 or ML-KEM at the door | `crypto/tls` has no hook for them. They are half of a handshake |
| Resumption, or no tickets | Go's clients ask for no ticket unless they have a cache, so the lab's get none, and the profile has none. Real clients were not surveyed |
| Another kind of certificate for the door | It is P-256 already, and its signature is 0.4% |
