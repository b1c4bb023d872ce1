//go:build unix

package namechanges

import (
	"errors"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/link"
	"github.com/selwyn-commons/holdfast/internal/names"
)

func TestMoveKeepsSourceOfRemovedDestination(t *testing.T) {
	c := startCluster(t)
	for key, removeDestination := range map[string]func(c testCluster, key string){
		"deleted":  testCluster.deleteObject,
		"replaced": func(c testCluster, key string) { c.putObject(key, makeContent()) },
	} {
		c.runSubtest(key, func(c testCluster) {
			content, source := makeContent(), names.Name{Bucket: bucket, Key: "source-" + key}
			c.putObject(source.Key, content)
			store := c.openStore(&interceptingCluster{Cluster: c.Client(), matches: isNameChange,
				intercept: func(deliver func() (link.Response, error)) (link.Response, error) {
					defer removeDestination(c, key)
					return deliver()
				},
			})
			options := names.TransferOptions{IsMove: true, CheckSource: func(*names.Object) error { return nil }}
			// This activates the bucket in the destination's shard, so that the move's first change succeeds.
			c.putObject(key, content)
			if _, err := store.Transfer(c.T.Context(), source, names.Name{Bucket: bucket, Key: key}, options); !errors.Is(err, names.ErrConditionFailed) {
				c.T.Errorf("the move returned %v; expected names.ErrConditionFailed", err)
			}
			c.requireContent(makeObjectPath(source.Key), content)
		})
	}
}
