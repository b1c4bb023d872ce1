package admission

import "cmp"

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

// queue implements heap.Interface. Its first element is the next to start.
type queue []*Permit

func (q *queue) Len() int { return len(*q) }

func (q *queue) Less(i, j int) bool {
	left, right := &(*q)[i].position, &(*q)[j].position
	return cmp.Or(cmp.Compare(left.priority, right.priority), cmp.Compare(left.costBytes, right.costBytes), cmp.Compare(left.sequence, right.sequence)) < 0
}

func (q *queue) Swap(i, j int) {
	permits := *q
	permits[i], permits[j] = permits[j], permits[i]
	permits[i].queueIndex, permits[j].queueIndex = i, j
}

func (q *queue) Push(element any) {
	p := element.(*Permit)
	p.queueIndex, *q = len(*q), append(*q, p)
}

func (q *queue) Pop() any {
	last := len(*q) - 1
	p := (*q)[last]
	(*q)[last], *q = nil, (*q)[:last]
	return p
}
