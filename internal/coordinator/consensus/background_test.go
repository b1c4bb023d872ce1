package consensus

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func (g *Group) countQueuedProposals() (count int, isDue bool) {
	g.queueMutex.Lock()
	defer g.queueMutex.Unlock()
	return len(g.queuedProposals.requests), g.queuedProposals.isDue
}

func TestBackgroundCommandsWaitForAnotherCommand(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 1, 1)
	group := c.waitForLeader().getGroup()
	var proposals sync.WaitGroup
	var results [3]any
	// No heartbeat passes while the function runs.
	testutil.RequireNoError(t, group.callInLoop(t.Context(), func(*replica) error {
		for index, ctx := range []context.Context{WithBackground(t.Context()), WithBackground(t.Context()), t.Context()} {
			proposals.Go(func() { results[index], _ = group.Propose(ctx, fmt.Append(nil, "command ", index)) })
			for count, isDue := 0, false; count <= index && t.Context().Err() == nil; {
				if count, isDue = group.countQueuedProposals(); isDue != (count == len(results)) {
					t.Errorf("with %d queued commands, isDue is %t; expected it only with the third, which is no background command", count, isDue)
				}
			}
		}
		return nil
	}))
	proposals.Wait()
	if first, _ := results[0].(uint64); results != [3]any{first, first + 1, first + 2} {
		t.Errorf("the results are %v; expected consecutive numbers, in the order of the calls", results)
	}
}

func TestBackgroundCommandEndsWithoutAnother(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, 3, 3)
	ctx, cancel := context.WithTimeout(WithBackground(t.Context()), testTimeout)
	defer cancel()
	var hasCommitted, hasRefused bool
	testutil.WaitUntil(t, "the leader has committed a command, and a follower has refused one", func() bool {
		for _, node := range c.nodes {
			_, err := node.getGroup().Propose(ctx, []byte("background"))
			if hasCommitted = hasCommitted || err == nil; err != nil {
				requireCode(t, err, link.CodeNotLeader)
				hasRefused = true
			}
		}
		return hasCommitted && hasRefused
	})
}
