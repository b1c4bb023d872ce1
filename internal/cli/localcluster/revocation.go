package localcluster

import (
	"context"
	"os"
	"slices"

	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const credentialName = "local"

// adaptToRevocations lets a reopened cluster start after the operator revoked its credential or some of its peers.
// It undoes no revocation.
func (c *Cluster) adaptToRevocations(ctx context.Context, directory *wire.Directory) error {
	c.options.Peers = slices.Clone(c.options.Peers)
	for index, peer := range c.options.Peers {
		if name := peer.Spec.GetName(); c.isPeerRevoked(directory, name) {
			c.options.Logger.Warn("not starting a revoked peer", "node", name)
			c.options.Peers[index].Stopped, c.nodesByName[name].isDeferred = true, true
		}
	}
	if slices.ContainsFunc(directory.Credentials, func(credential *wire.Credential) bool { return credential.AccessKey == c.layout.AccessKey }) {
		return nil
	}
	c.options.Logger.Warn("the cluster's credential was revoked; creating a new one", "revoked_access_key", c.layout.AccessKey)
	c.layout.AccessKey = identity.NewAccessKey()
	if err := c.layout.save(c.options.Directory); err != nil {
		return err
	}
	credential := &wire.Credential{AccessKey: c.layout.AccessKey, Name: credentialName}
	_, err := c.updateDirectory(ctx, "the new credential is stored", &wire.UpdateDirectoryRequest{AddCredential: credential})
	return err
}

func (c *Cluster) updateDirectory(ctx context.Context, condition string, request *wire.UpdateDirectoryRequest) (directory *wire.Directory, err error) {
	err = c.waitUntil(ctx, condition, func(ctx context.Context) (err error) {
		directory, err = clusterclient.UpdateDirectory(ctx, c.client.GetLeader(wire.RootGroup), request)
		return err
	})
	return directory, err
}

func (c *Cluster) isPeerRevoked(directory *wire.Directory, name string) bool {
	if slices.Contains(directory.RevokedPeerIds, c.GetPeerID(name)) {
		return true
	}
	// The peer itself reports an invitation that is unreadable or invalid.
	text, _ := os.ReadFile(c.getInvitationPath(name))
	invitation, err := c.authority.VerifyInvitation(string(text))
	return err == nil && slices.Contains(directory.RevokedInvitationIds, invitation.ID)
}
