// Package limit has what one party may take of an operator, and the counting of it.
//
// Each limit is a [Row], and rows.go has them all. The tables in the manual are made from those.
// A limit is of one of two kinds. What is spent comes back with time: a [Debt] counts it for one party,
// and a [Table] for very many. What is held comes back when it is returned: a [Room] counts it.
//
// Shares of the disk are another job, since they change with what is left and outlast a restart: see package ration.
package limit

import (
	"time"

	"golang.org/x/time/rate"
)

// A Row is one limit, at one operator.
type Row struct {
	Counts string // as a refusal and the manual say it
	Each   Party
	Most   int // that may be held, or spent at once
	// Of what was spent, Refill comes back in each Per. Both are zero for what is held.
	Refill int
	Per    time.Duration
	// Setting is the key that replaces Most and Refill, if there is one, and Unit what one of that stands for.
	Setting string
	Unit    int
}

// A Party is who has an allowance of its own.
type Party string

// The parties.
const (
	Everyone   Party = "all together"
	Address    Party = "address"
	Connection Party = "connection"
	Account    Party = "account"
	Domain     Party = "registered domain"
	Name       Party = "name and account"
	Door       Party = "door"
	Peer       Party = "peer"
	Worker     Party = "worker's credential"
)

// Bucket returns a whole allowance of a rate, for a caller that has one party and may wait for it.
func (r *Row) Bucket() *rate.Limiter {
	return rate.NewLimiter(rate.Limit(float64(r.Refill)/r.Per.Seconds()), r.Most)
}

// A Debt is the moment at which all that a party has spent will have come back. That is the whole state of
// the generic cell rate algorithm. It has no clock: times count from any start, at which the zero Debt owes nothing.
type Debt time.Duration

// Plus returns the debt after a cost that takes so long to come back.
func (d Debt) Plus(now, cost time.Duration) Debt { return Debt(max(time.Duration(d), now) + cost) }

// Owed returns how long it will be until nothing is owed.
func (d Debt) Owed(now time.Duration) time.Duration { return max(time.Duration(d)-now, 0) }
