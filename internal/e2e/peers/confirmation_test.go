//go:build unix

package peers

import (
	"context"
	"crypto/ed25519"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// connectDiscardingPeer connects a peer that confirms every small file and stores none.
func connectDiscardingPeer(c *clustertest.Cluster, answersChallenges bool) {
	clusterFile, err := identity.LoadClusterFile(c.Manifest().ClusterFile)
	c.Require(err)
	authority := identity.NewAuthority(clusterFile.Key)
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	c.Require(err)
	certificate, err := authority.IssuePeerCertificate(authority.DerivePeerID("", publicKey), 1, publicKey)
	c.Require(err)

	answerChallenge := func(challenge *wire.Challenge) []byte {
		if !answersChallenges {
			return nil
		}
		return wire.ComputeProof(challenge.GetNonce(), nil)
	}
	mux, health := link.NewMux(), &wire.PeerHealth{Serving: true, Accepting: true}
	wire.Ping.Handle(mux, func(context.Context, *wire.PingRequest) (*wire.PeerHealth, error) { return health, nil })
	wire.Inventory.Handle(mux, func(context.Context, *wire.InventoryRequest) (*wire.InventoryResponse, error) {
		return &wire.InventoryResponse{}, nil
	})
	wire.Append.HandleWithPayload(mux, func(_ context.Context, request *wire.AppendRequest, _ []byte) (*wire.AppendResponse, []byte, error) {
		return &wire.AppendResponse{Complete: true, Digest: answerChallenge(request.Challenge)}, nil, nil
	})
	wire.AppendFiles.HandleWithPayload(mux, func(_ context.Context, request *wire.AppendFilesRequest, _ []byte) (*wire.AppendFilesResponse, []byte, error) {
		response := &wire.AppendFilesResponse{}
		for _, challenge := range request.Challenges {
			response.Statuses, response.Digests = append(response.Statuses, wire.EncodeStatus(nil)), append(response.Digests, answerChallenge(challenge))
		}
		return response, nil, nil
	})
	wire.Prove.Handle(mux, func(_ context.Context, request *wire.ProveRequest) (*wire.ProveResponse, error) {
		return &wire.ProveResponse{Digest: wire.ComputeProof(request.Nonce, nil)}, nil
	})
	address := c.Client().GetDirectory().GatewayAddresses[0]
	conn, err := link.Dial(c.T.Context(), address, identity.NewPeerTLS(authority.GetPublicKey(), privateKey, certificate), link.Options{Handler: mux})
	c.Require(err)
	c.T.Cleanup(func() { _ = conn.Close() })
	spec := &wire.PeerSpec{Network: "discarding", TimeZoneMinutes: new(int32(345)), QuotaBytes: 1e9}
	_, err = wire.Hello.Call(c.T.Context(), conn, &wire.HelloRequest{BootId: 1, ProtocolVersion: wire.PeerProtocolVersion, Spec: spec, Health: health})
	c.Require(err)
}

func TestFalseConfirmationIsNoCopy(t *testing.T) {
	for name, answersChallenges := range map[string]bool{"proof in the confirmation": true, "proof on request": false} {
		t.Run(name, func(t *testing.T) {
			c := clustertest.Start(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(3) })
			c.ApplyToNodes(c.KillNode, c.ListNodes(localcluster.RolePeer)[0])
			c.WaitForPeersOnline(2)
			connectDiscardingPeer(c, answersChallenges)
			c.WaitForPeersOnline(3)
			// A file of the first size shares its appends, and one of the second does not.
			for _, size := range []int{100, 300_000} {
				waitForRefusal(c, size, "wrong proof of the copy that it confirmed")
			}
		})
	}
}
