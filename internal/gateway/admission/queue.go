package admission

import (
	"cmp"
	"slices"
)

type priority uint8

const (
	// priorityLight is that of a client that asks for much less than the others.
	priorityLight priority = iota
	// priorityDue is that of a continuation, and of a request that cheaper ones have kept waiting for long.
	priorityDue
	priorityOrdinary
)

// position orders the waiting requests of a class. The cheapest ordinary one goes first, so that a shortage delays or
// refuses the fewest requests, and those with the most time. The other priorities keep their arrival order.
type position struct {
	priority  priority
	costBytes int64
	// sequence is unique within a class.
	sequence int64
}

// queue is sorted by descending position, so its last element is the next to start.
type queue []*Permit

func (q queue) findIndex(p *Permit) int {
	index, _ := slices.BinarySearchFunc(q, p.position, func(other *Permit, target position) int {
		return cmp.Or(cmp.Compare(target.priority, other.position.priority), cmp.Compare(target.costBytes, other.position.costBytes),
			cmp.Compare(target.sequence, other.position.sequence))
	})
	return index
}

func (q *queue) insertPermit(p *Permit) { *q = slices.Insert(*q, q.findIndex(p), p) }

func (q *queue) removePermit(p *Permit) {
	index := q.findIndex(p)
	*q = slices.Delete(*q, index, index+1)
}

// getNext requires a waiting request.
func (q queue) getNext() *Permit { return q[len(q)-1] }
