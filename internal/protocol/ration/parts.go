package ration

const (
	// Parts is what is left over what one payer may have taken, so that the largest stop first.
	Parts = 16
	// largestPart, in bytes, is that of the least capacity. A larger capacity is for more payers, and not for larger ones.
	largestPart = LeastCapacity << 10 / 3 / Parts
	// pacedPart of the whole is given out only as the period passes. Those who have taken the rest
	// at its start have then had their part, and it goes to whoever comes later.
	pacedPart = 4
	// While under lastPart of the whole is left, a payer has only a smallPart of that, even for its
	// first request. To keep a request out then takes as many payers as such requests would fit.
	lastPart, smallPart = 8, 1024
	// favour is how much more of the last part a payer has if it is [Claim.Known]. A usual order
	// is then let in when the smallest request of a stranger's no longer is.
	favour = 8

	// revokingPart makes the disk that a payer has for revocations so much less than for
	// certificates, down to fewRevocations.
	revokingPart, fewRevocations = 8, 8 << 10
	// firstRevoker is what a payer may have for revocations while half of Reserve is left.
	firstRevoker = Reserve / 3
	// littleEntries is about four certificates.
	littleEntries = 32
)

// Part returns how much one payer may have taken of something that is renewed in each batch.
// toCome is the part of the period that has yet to pass.
func Part(left, whole int, toCome float64, known bool) int {
	left = max(left-int(float64(whole/pacedPart)*min(toCome, 1)), 0)
	switch {
	case left > whole/lastPart:
		return left / Parts
	case known:
		return left * favour / smallPart
	}
	return left / smallPart
}

// A third is that much of a door's [EntryRoom]. To shut an owner out of both the later ones
// takes thousands of addresses, and also thousands of domains or a name under its own.
type third int

const (
	forAnyone  third = iota
	forPayers        // that have had little of it
	forDomains       // likewise
	noThird
)

type holder struct {
	third third
	name  string
}

// bytesFor returns how many a claim's payer may have in all for such claims.
func (a *Clients) bytesFor(c Claim, toCome float64) float64 {
	whole, weight := a.Left.Bytes+a.Left.Spent, max(c.Weight, 1)
	// Revocations draw on their reserve first.
	share := whole - max(a.Left.Spent, a.issuing+a.revoking) + min(a.revoking, Reserve)
	if c.Issues {
		return float64(min(Part(share, whole, toCome, c.Known), largestPart)) * weight
	}
	reserve := Reserve - max(a.revoking, -a.Left.Bytes)
	ofShare := min(Part(share, whole, toCome, c.Known || c.Name != ""), largestPart)
	own := float64(max(ofShare/revokingPart, min(ofShare, fewRevocations), Part(reserve, Reserve, toCome, true))) * weight
	if reserve > Reserve/2 {
		return max(own, firstRevoker)
	}
	return own
}

// lists reports whether there is room for a claim's Entries.
func (a *Clients) lists(c Claim) bool { return a.holderOf(c).third != noThird }

func (a *Clients) holderOf(c Claim) holder {
	fits := func(h holder) bool {
		had := a.entries[h]
		return a.entries[holder{third: h.third}]+c.Entries <= EntryRoom/int(noThird) &&
			(h.third == forAnyone || h.name != "" && (had == 0 || had+c.Entries <= littleEntries))
	}
	for _, h := range []holder{{third: forAnyone}, {forPayers, c.Payer}} {
		if fits(h) {
			return h
		}
	}
	if c.Name != "" {
		if h := (holder{forDomains, a.domain(c.Name)}); fits(h) {
			return h
		}
	}
	return holder{third: noThird}
}
