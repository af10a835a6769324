package api

// A Worker is a process that an operator has admitted to check sites or serve clients for it.
// One that is out is no fault of the operator's while others do its work.
type Worker struct {
	Name  string      `json:"name"`
	State WorkerState `json:"state"`
	// Roles are what it is connected to do: "check", "serve" or both.
	Roles []string `json:"roles,omitempty"`
	// Why says what is wrong with one that is failing.
	Why string `json:"why,omitempty"`
}

// A WorkerState says whether a worker does its work.
type WorkerState string

// The states of a worker.
const (
	WorkerOK      WorkerState = "ok"
	WorkerFailing WorkerState = "failing" // it is connected, and cannot work in one of its roles
	WorkerMissing WorkerState = "missing" // it has a credential, and is not connected
)

// String gives a worker's name and state, and any reason.
func (w Worker) String() string {
	if w.Why != "" {
		return w.Name + " is " + string(w.State) + ": " + w.Why
	}
	return w.Name + " is " + string(w.State)
}
