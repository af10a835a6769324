package nonce

import "testing"

func TestNonceIsGoodOnceAndOnlyWhereIssued(t *testing.T) {
	s, other := NewSource(), NewSource()
	first, second := s.Issue(), s.Issue()
	other.Issue()
	if first == second || other.Redeem(first) || s.Redeem("") || s.Redeem(first+"=") {
		t.Error("a nonce is repeated, or one that was not issued is taken")
	}
	if !s.Redeem(second) || !s.Redeem(first) || s.Redeem(first) {
		t.Error("a nonce is not good exactly once")
	}
}

func TestOldNonceDoesNotComeBackWithItsBit(t *testing.T) {
	s := NewSource()
	old := s.Issue()
	s.next = span
	if fresh := s.Issue(); s.Redeem(old) || !s.Redeem(fresh) {
		t.Error("two nonces that share a bit are confused")
	}
}
