package admission

import "errors"

// ErrOverloaded is wrapped by every Refusal.
var ErrOverloaded = errors.New("gateway overloaded")

// Refusal is the error of a request that was refused or dropped. Its message is a constant that any client may see.
type Refusal string

const (
	errNoCPUTime   Refusal = "gateway overloaded: it has no CPU time for further requests"
	errSlowNetwork Refusal = "gateway overloaded: its network to the peers is congested"
	errSlowStores  Refusal = "gateway overloaded: the peers and the catalog cannot store further uploads in time"
	errTooMany     Refusal = "gateway overloaded: too many requests of this kind are in progress"
	// ErrDropped ends an admitted read. A holder's queue forms behind its uplink, or because this gateway reads too slowly.
	ErrDropped Refusal = "gateway overloaded: the file's holders have queued too many responses for the read to be in time"
)

func (r Refusal) Error() string { return string(r) }

// Unwrap returns ErrOverloaded.
func (Refusal) Unwrap() error { return ErrOverloaded }
