//go:build unix

package namechanges

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestLateMoveStepKeepsVersionOfLaterDelete(t *testing.T) {
	c := startCluster(t)
	source, destination := names.Name{Bucket: bucket, Key: "source"}, names.Name{Bucket: bucket, Key: "destination"}
	store := c.openStore(c.Client())
	// The leader's background step can finish a move before its source is restored. The next attempt then starts.
	for range 10 {
		content, isRestored := makeContent(), false
		c.putObject(source.Key, content)
		delayingStore := c.openStore(&interceptingCluster{
			Cluster: c.Client(),
			matches: func(command *wire.NameCommand) bool { return command.GetConsumeVersion() != nil },
			intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
				marker, err := store.FindDeleteMarker(t.Context(), source)
				if c.Require(err); marker != nil {
					_, err = store.RemoveVersion(t.Context(), source, marker.VersionId)
					c.Require(err)
				}
				_, err = store.Stat(t.Context(), source)
				isRestored = err == nil
				c.Require(store.Purge(t.Context(), destination))
				c.Require(store.Delete(t.Context(), source, nil))
				return deliver()
			},
		})
		_, err := delayingStore.Transfer(t.Context(), source, destination, moveOptions)
		if c.Require(err); isRestored {
			c.requireUndelete(source.Key, content)
			return
		}
	}
	t.Fatal("no attempt of 10 restored the source")
}
