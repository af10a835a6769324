package schedule

// An account whose tasks linger at a target uses up its time. An early cohort would let it do so
// until it had none left, so once it has a window of such tasks, its others fall back.

// countLingering notes that so many more of an account's tasks linger.
func (g *gate) countLingering(account uint16, more int) {
	if g.lingering == nil {
		g.lingering = make(map[uint16]int)
	}
	if g.lingering[account] += more; g.lingering[account] == 0 {
		delete(g.lingering, account)
	}
}

// choose is [queue.choose] for the tasks that wait at a gate.
func (g *gate) choose(limits *Limits) rank {
	for {
		chosen := g.waiting.choose()
		if len(g.waiting.urgent) == 0 { // A task that has only just become urgent is still among the spare.
			return chosen
		}
		it := g.waiting.urgent[0].turns.head
		if it.fallback <= it.cohort || g.lingering[it.account] < limits.Window {
			return chosen
		}
		g.waiting.pop().cohort = it.fallback
		g.waiting.push(it)
	}
}
