//go:build unix

package invitations

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/cluster/invitations"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/protocol/identity"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestMain(m *testing.M) { clustertest.Main(m, TestLimitIsExactThroughRetriesAndFailover) }

// enrollKey repeats an enrolment at one gateway until that issues a certificate or refuses.
func enrollKey(ctx context.Context, text string, gatewayIndex int, publicKey []byte) (isAdmitted bool, err error) {
	invitation, err := identity.ParseInvitation(text)
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, clustertest.WaitTimeout)
	defer cancel()
	err = clustertest.Poll(clustertest.WaitTimeout, func() error {
		address := invitation.GatewayAddresses[gatewayIndex%len(invitation.GatewayAddresses)]
		conn, err := link.Dial(ctx, address, identity.NewPeerTLS(invitation.CAPublicKey, nil, nil), link.Options{})
		if err != nil {
			return err
		}
		defer conn.Close()
		_, err = wire.Enroll.Call(ctx, conn, &wire.EnrollRequest{Invitation: text, PublicKey: publicKey})
		if isAdmitted = err == nil; link.GetCode(err) == link.CodeDenied {
			return nil
		}
		return err
	})
	return isAdmitted, err
}

func waitForList(c *clustertest.Cluster, expected ...string) {
	c.T.Helper()
	c.WaitUntil(func() error {
		var list struct{ Invitations []invitations.Summary }
		if err := clustertest.RunOperatorCommand(c.T.Context(), c.Manifest().ClusterFile, cliutil.ExitSuccess, &list, "invitations", "list"); err != nil {
			return err
		}
		var actual []string
		for _, summary := range list.Invitations {
			actual = append(actual, fmt.Sprintf("%s: %s %d/%d", summary.Label, summary.State, summary.UseCount, summary.MaxUses))
		}
		if slices.Sort(actual); !slices.Equal(actual, expected) {
			return fmt.Errorf("the invitations are %q; expected %q", actual, expected)
		}
		return nil
	})
}

func TestLimitIsExactThroughRetriesAndFailover(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.GatewayCount, options.CoordinatorCount = localcluster.GeneratePeers(3), 2, 3
	})
	text := c.CreateInvitation("--max-uses", "5", "--label", "club")
	var keys [24][]byte
	for index := range keys {
		keys[index] = clustertest.MakeContent(ed25519.PublicKeySize)
	}
	// Each key enrols at both gateways at once. One of the rounds loses the root group's leader.
	var firstResults []bool
	for _, coordinator := range c.ListNodes(localcluster.RoleCoordinator) {
		results := make([]bool, 2*len(keys))
		var enrolments sync.WaitGroup
		for index := range results {
			enrolments.Go(func() {
				var err error
				if results[index], err = enrollKey(t.Context(), text, index, keys[index/2]); err != nil {
					t.Error(err)
				}
			})
		}
		c.Require(c.KillNode(coordinator))
		c.Require(c.StartNode(coordinator))
		if enrolments.Wait(); firstResults == nil {
			firstResults = results
		}
		admittedCount := 0
		for index, isAdmitted := range results {
			if isAdmitted != firstResults[index^1] {
				t.Fatalf("key %d was both admitted and refused", index/2)
			} else if isAdmitted {
				admittedCount++
			}
		}
		if admittedCount != 2*5 {
			t.Fatalf("%d keys were admitted; expected 5", admittedCount/2)
		}
	}
	waitForList(c, "club: used_up 5/5")
}

func TestBulkInvitationsAreListedWithTheirUse(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(3) })
	texts := strings.Split(c.CreateInvitation("--count", "3", "--max-uses", "1", "--label", "mail"), "\n")
	startPeer := func(directory, text string) (kill func()) {
		return c.StartCommand(c.NewCommand("peer", "--data-directory", directory, "--invitation", text))
	}
	startPeer(t.TempDir(), c.CreateInvitation("--label", "forum"))

	// The first enrolment is counted, but its certificate cannot be stored.
	directory := t.TempDir()
	c.Require(os.MkdirAll(filepath.Join(directory, "packs", "identity", "obstacle"), 0o700))
	c.RequireCommand(cliutil.ExitFailure, "peer", "--data-directory", directory, "--invitation", texts[0])
	c.Require(os.RemoveAll(filepath.Join(directory, "packs")))
	c.Require(os.Remove(filepath.Join(directory, "identity.json")))
	waitForList(c, "forum: open 1/0", "mail: open 0/1", "mail: open 0/1", "mail: used_up 1/1")
	startPeer(directory, texts[0])
	c.WaitForPeersOnline(5)

	if result := c.RunCommand("peer", "--data-directory", t.TempDir(), "--invitation", texts[0]); !strings.Contains(result.Log, "is used up") {
		t.Errorf("a second peer with a single-use invitation printed %q", result.Log)
	}
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "invitation", texts[1])
	c.CreateInvitation("--label", "old", "--lifetime", "1ms")
	waitForList(c, "forum: open 1/0", "mail: open 0/1", "mail: revoked 0/1", "mail: used_up 1/1", "old: expired 0/0")
	for _, flags := range []string{"--max-uses -1", "--count 0", "--count 5001", "--count 2 --name ada", "--max-uses 2 --name ada", "--label \x1b"} {
		c.RequireOperatorCommand(cliutil.ExitUsage, nil, strings.Fields("invite "+flags)...)
	}

	// Only a limited invitation needs the catalog.
	c.Require(c.KillNode(c.ListNodes(localcluster.RoleCoordinator)[0]))
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "invite", "--gateway-addresses", "127.0.0.1:1")
	c.RequireOperatorCommand(cliutil.ExitUnavailable, nil, "invite", "--gateway-addresses", "127.0.0.1:1", "--max-uses", "1", "--timeout", "100ms")
}

func TestPersonalInvitationCountsComputers(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) { options.Peers = localcluster.GeneratePeers(3) })
	text := c.CreateInvitation("--name", "ada", "--max-uses", "1")
	for index, keyByte := range []byte{1, 1, 2} {
		isAdmitted, err := enrollKey(t.Context(), text, 0, bytes.Repeat([]byte{keyByte}, ed25519.PublicKeySize))
		if c.Require(err); isAdmitted != (keyByte == 1) {
			t.Errorf("enrolment %d, of key %d, was admitted: %t; expected only the first key", index, keyByte, isAdmitted)
		}
	}
}

func TestRevocationOfInvitationSucceedsOnlyIfEnforced(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.GatewayCount = localcluster.GeneratePeers(3), 3
	})
	invitation, err := identity.ParseInvitation(c.CreateInvitation())
	c.Require(err)
	id, mistypedID := fmt.Sprintf("%016x", invitation.ID), fmt.Sprintf("%016x", invitation.ID^1)
	c.RequireOperatorCommand(cliutil.ExitNotFound, nil, "revoke", "invitation", mistypedID)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "revoke", "invitation", mistypedID, "--confirm")
	c.Require(c.KillNode("gateway-2"))
	c.RequireOperatorCommand(cliutil.ExitUnavailable, nil, "revoke", "invitation", id)
	c.Require(c.StartNode("gateway-2"))
	c.WaitUntil(func() error {
		return clustertest.RunOperatorCommand(t.Context(), c.Manifest().ClusterFile, cliutil.ExitSuccess, nil, "revoke", "invitation", id)
	})
}
