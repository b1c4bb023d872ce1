package replicator

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/selwyn-commons/holdfast/internal/base/goroutine"
	"github.com/selwyn-commons/holdfast/internal/logstore"
	"github.com/selwyn-commons/holdfast/internal/logstore/logstorepb"
)

// Confirmer has the stores confirm the ballots of all groups that one host leads, with one call at a time for each store. Its calls
// are not appends, so a read never waits for a sync. It is safe for concurrent use.
type Confirmer struct {
	ctx            context.Context
	pool           Pool
	startGoroutine func(func())

	mutex sync.Mutex
	// queues has, by address, the senders that wait for the next call. A store has an entry while its goroutine runs.
	queues map[string][]*sender
}

// NewConfirmer returns a Confirmer whose goroutines end with ctx.
func NewConfirmer(ctx context.Context, pool Pool, startGoroutine func(func())) *Confirmer {
	return &Confirmer{ctx: ctx, pool: pool, startGoroutine: startGoroutine, queues: map[string][]*sender{}}
}

// addSender confirms a sender's latest round by a call that starts later.
func (c *Confirmer) addSender(s *sender) {
	if s.isStopped.Load() || s.isQueued.Swap(true) {
		return
	}
	c.mutex.Lock()
	queue, isRunning := c.queues[s.address]
	c.queues[s.address] = append(queue, s)
	c.mutex.Unlock()
	if !isRunning {
		c.startGoroutine(func() {
			goroutine.GrowStack()
			for senders := c.takeSenders(s.address); len(senders) > 0; senders = c.takeSenders(s.address) {
				c.confirmRounds(s.address, senders)
			}
		})
	}
}

func (c *Confirmer) takeSenders(address string) []*sender {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	senders := c.queues[address]
	if c.queues[address] = nil; len(senders) == 0 {
		delete(c.queues, address)
	}
	return senders
}

func (c *Confirmer) confirmRounds(address string, senders []*sender) {
	request, rounds := &logstorepb.ConfirmBatchRequest{}, make([]uint64, len(senders))
	for index, s := range senders {
		// The flag is cleared first, so that a round after this one queues the sender again.
		s.isQueued.Store(false)
		rounds[index] = s.round.Load()
		request.Requests = append(request.Requests, &logstorepb.ConfirmRequest{GroupId: s.config.GroupID, Authority: s.config.Authority})
	}
	ctx, cancel := context.WithTimeout(c.ctx, callTimeout)
	defer cancel()
	response, err := logstore.ConfirmMethod.Call(ctx, c.pool.Get(address), request)
	if err == nil && len(response.Results) != len(senders) {
		err = fmt.Errorf("the store returned %d results for %d groups", len(response.Results), len(senders))
	}
	for index, s := range senders {
		recordRound := func(progress *Progress) { progress.ConfirmedRound = max(progress.ConfirmedRound, rounds[index]) }
		if err == nil && s.checkResult(response.Results[index], recordRound) == nil {
			s.confirmedState.Store(response.Results[index].State)
		} else if c.ctx.Err() == nil && !s.isQueued.Swap(true) {
			time.AfterFunc(retryDelay, func() {
				s.isQueued.Store(false)
				c.addSender(s)
			})
		}
	}
}
