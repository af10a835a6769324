package sealtest

import (
	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/order/ordertest"
)

// Account returns account key n. An account has the number of its first key.
func Account(n int) *ordertest.Key { return ordertest.NewKey("account", n) }

// Change returns the signed change of an account from one key to another.
func Change(account, from, to int) *ending.Ending {
	return read(from, Account(from).ChangeTo(Account(account).Thumbprint, Account(to)).Signed)
}

// Deactivation returns that of an account, signed by a key.
func Deactivation(account, key int) *ending.Ending {
	return read(key, Account(key).Deactivate(Account(account).Thumbprint).Signed)
}

func read(key int, signed []byte) *ending.Ending {
	e, err := ending.Read(Account(key).SPKI, signed)
	if err != nil {
		panic(err)
	}
	return e
}
