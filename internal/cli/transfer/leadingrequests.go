package transfer

import "context"

// leadingRequests tracks the first bulkRequestCount requests of a sequence. In the rerun of an interrupted move, they have every key
// that was left with both names. Until those are finished, a full bucket is above its quota, and its gateway refuses the other moves.
type leadingRequests struct {
	responses []chan struct{}
	// complete is closed once responses has its final value.
	complete   chan struct{}
	isComplete bool
}

// addRequest returns the function to call after the request's first response. Only the sequence's goroutine calls it and endSequence.
func (l *leadingRequests) addRequest() (recordResponse func()) {
	if l.isComplete {
		return func() {}
	}
	response := make(chan struct{})
	if l.responses = append(l.responses, response); len(l.responses) == bulkRequestCount {
		l.endSequence()
	}
	return func() { close(response) }
}

// endSequence excludes all later requests.
func (l *leadingRequests) endSequence() {
	if !l.isComplete {
		l.isComplete = true
		close(l.complete)
	}
}

// waitForResponses returns false if ctx ends first.
func (l *leadingRequests) waitForResponses(ctx context.Context) bool {
	waitForClose := func(done <-chan struct{}) bool {
		select {
		case <-done:
			return true
		case <-ctx.Done():
			return false
		}
	}
	if !waitForClose(l.complete) {
		return false
	}
	for _, response := range l.responses {
		if !waitForClose(response) {
			return false
		}
	}
	return true
}
