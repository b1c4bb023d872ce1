package coordinator

import (
	"context"
	"slices"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cluster/clusterclient"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// loseFirstResponse returns a caller that sends its first change twice, as after a lost connection, and calls
// betweenAttempts in between.
func loseFirstResponse(leader link.Caller, betweenAttempts func()) link.Caller {
	hasLost := false
	return link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if len(request.Header) > 0 && !hasLost {
			hasLost = true
			if _, err := leader.Call(ctx, request); err != nil {
				return link.Response{}, err
			}
			betweenAttempts()
		}
		return leader.Call(ctx, request)
	})
}

func TestRepeatedDirectoryUpdateKeepsLaterChange(t *testing.T) {
	t.Parallel()
	type request = wire.UpdateDirectoryRequest
	c, initial := startThreeCoordinators(t)
	leader := c.newCutOffClient(initial.CoordinatorAddresses, "").GetLeader(wire.RootGroup)
	updateDirectory := func(change *request) *wire.Directory {
		directory, err := clusterclient.UpdateDirectory(t.Context(), leader, change)
		testutil.RequireNoError(t, err)
		return directory
	}
	for _, test := range []struct {
		name                   string
		setup, repeated, later *request
		hasExpectedVersion     bool
	}{
		{name: "revoke peer", repeated: &request{RevokePeerId: 1}, later: &request{ReadmitPeerId: 1}},
		{name: "revoke peer at a version", repeated: &request{RevokePeerId: 2}, later: &request{ReadmitPeerId: 2}, hasExpectedVersion: true},
		{name: "readmit peer", setup: &request{RevokePeerId: 3}, repeated: &request{ReadmitPeerId: 3}, later: &request{RevokePeerId: 3}},
		{name: "revoke invitation", repeated: &request{RevokeInvitationId: 4}, later: &request{ReadmitInvitationId: 4}},
		{name: "create credential", repeated: &request{AddCredential: &wire.Credential{AccessKey: "second"}}, later: &request{RemoveAccessKey: "second"}},
		{name: "remove gateway", setup: &request{AddGateway: "127.0.0.1:1"}, repeated: &request{RemoveGateway: "127.0.0.1:1"}, later: &request{AddGateway: "127.0.0.1:1"}},
		{name: "raise spare", repeated: &request{RaiseRedundancy: &wire.Redundancy{Spare: new(uint32(5))}}, later: &request{RaiseRedundancy: &wire.Redundancy{Spare: new(uint32(6))}}},
	} {
		if before := updateDirectory(test.setup); test.hasExpectedVersion {
			test.repeated.ExpectedVersion = before.Version
		}
		var expected *wire.Directory
		if _, err := clusterclient.UpdateDirectory(t.Context(), loseFirstResponse(leader, func() { expected = updateDirectory(test.later) }), test.repeated); err != nil {
			t.Errorf("%s: the change took effect, but returned %v", test.name, err)
		}
		if version := updateDirectory(nil).Version; version != expected.GetVersion() {
			t.Errorf("%s: the directory has version %d; expected %d, that of the later change", test.name, version, expected.GetVersion())
		}
	}
}

func TestOvertakenDirectoryUpdateIsApplied(t *testing.T) {
	t.Parallel()
	c, initial := startThreeCoordinators(t)
	leader := c.newCutOffClient(initial.CoordinatorAddresses, "").GetLeader(wire.RootGroup)
	otherPeerIDs := []uint64{2, 3, 4}
	overtaken := link.CallerFunc(func(ctx context.Context, request link.Request) (link.Response, error) {
		if len(request.Header) > 0 && len(otherPeerIDs) > 0 {
			_, err := clusterclient.UpdateDirectory(ctx, leader, &wire.UpdateDirectoryRequest{RevokePeerId: otherPeerIDs[0]})
			testutil.RequireNoError(t, err)
			otherPeerIDs = otherPeerIDs[1:]
		}
		return leader.Call(ctx, request)
	})
	_, err := clusterclient.UpdateDirectory(t.Context(), overtaken, &wire.UpdateDirectoryRequest{RevokePeerId: 5, ExpectedVersion: initial.Version})
	if link.GetCode(err) != link.CodeAborted {
		t.Errorf("an overtaken change with ExpectedVersion returned %v; expected CodeAborted", err)
	}
	directory, err := clusterclient.UpdateDirectory(t.Context(), overtaken, &wire.UpdateDirectoryRequest{RevokePeerId: 1})
	if expected := []uint64{2, 3, 4, 1}; err != nil || !slices.Equal(directory.RevokedPeerIds, expected) {
		t.Errorf("the revoked peers are %v (%v); expected %v", directory.GetRevokedPeerIds(), err, expected)
	}
}
