//go:build unix

package namechanges

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/gateway/auth"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestDuplicateRemovesItsReferenceBeforeItAnswers(t *testing.T) {
	c, content := startCluster(t), makeContent()
	source, destination := names.Name{Bucket: bucket, Key: "source"}, names.Name{Bucket: bucket, Key: "copy"}
	c.putObject(source.Key, content)
	file, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	credential := auth.DeriveCredential(identity.NewAuthority(file.Key), c.Client().GetDirectory().Credentials[0])
	ctx := auth.NewActorContext(t.Context(), httptest.NewRequestWithContext(t.Context(), http.MethodPut, "/", nil), credential, "")
	// latestAdded is nil once the store has ordered its removal.
	var latestAdded atomic.Pointer[wire.FileReference]
	store := c.openStore(&interceptingCluster{Cluster: c.Client(), matches: func(command *wire.NameCommand) bool {
		if added := command.GetAddReference(); added != nil || slices.ContainsFunc(command.GetSettleReferences().GetRemoved(), func(removed *wire.FileReference) bool {
			return bytes.Equal(removed.Reference, latestAdded.Load().GetReference())
		}) {
			latestAdded.Store(added)
		}
		return false
	}})
	for _, isDuplicate := range []bool{false, true} {
		_, err := store.Transfer(ctx, source, destination, names.TransferOptions{CheckSource: func(*names.Object) error { return nil }})
		c.Require(err)
		if isRemoved := latestAdded.Load() == nil; isRemoved != isDuplicate {
			t.Errorf("isRemoved is %t for the attempt's reference; isDuplicate is %t", isRemoved, isDuplicate)
		}
	}
	c.deleteObject(source.Key)
	c.requireContent(makeObjectPath(destination.Key), content)
}
