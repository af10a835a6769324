package serve

import (
	"testing"
	"time"
)

func TestNoAnswerIsLateThatTheKernelMightReset(t *testing.T) {
	f, done := lateServer(t, Server{}, "wait")
	f.late.looking.Do(func() { f.late.orphans = maxOrphans }) // under its lock
	time.Sleep(f.late.looking.Interval)
	client := f.send(t, getLate(time.Minute))
	<-done
	must(t, client.SetReadDeadline(time.Now().Add(20*time.Second)))
	if got := answer(client); got != "wait" || f.late.connections() != 0 {
		t.Errorf("the answer is %q, and %d are late", got, f.late.connections())
	}
}

func TestTheKernelCountsALateAnswer(t *testing.T) {
	f, done := lateServer(t, Server{}, "wait")
	f.send(t, getLate(time.Minute))
	if <-done; orphans() == 0 {
		t.Error("it counts no closed connection")
	}
}
