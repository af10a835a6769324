package judge

import (
	"strings"
	"testing"
)

func TestSummarySaysWhoWasTurnedAway(t *testing.T) {
	r := goodRun()
	honest := r.first.Load.Classes["honest"]
	honest.PutOff, honest.TurnedAway = 5, 3
	var text strings.Builder
	if r.report(t).Summary(&text); !strings.Contains(text.String(), "5 put off (3 turned away)") {
		t.Errorf("the summary is\n%s", &text)
	}
}
