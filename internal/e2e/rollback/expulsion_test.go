//go:build unix

package rollback

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

func TestPeersHaveExpulsionWhenCommandEnds(t *testing.T) {
	c := startCluster(t, 1, 1)
	peers := c.ListNodes(localcluster.RolePeer)
	var result struct {
		PeerID string `json:"peer_id"`
	}
	c.RequireOperatorCommand(cliutil.ExitSuccess, &result, "revoke", "peer", peers[0])
	c.ApplyToNodes(c.KillNode, c.gateways...)
	id, err := strconv.ParseUint(result.PeerID, 16, 64)
	c.Require(err)
	if !slices.ContainsFunc(peers[1:], func(name string) bool {
		record, _ := os.ReadFile(filepath.Join(c.GetNode(name).DataDirectory, "holdfast-revocations"))
		return bytes.Contains(record, binary.LittleEndian.AppendUint64(nil, id))
	}) {
		t.Errorf("no peer's record has the ID %s", result.PeerID)
	}
}
