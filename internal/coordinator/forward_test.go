package coordinator

import (
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestFollowerForwardsOnlyToItsLeader(t *testing.T) {
	t.Parallel()
	c, directory := startThreeCoordinators(t)
	voters := directory.Groups[wire.RootGroup].Voters
	forwardCall := func(groupID uint32, leaderAddress string, method uint32) (*wire.ForwardToLeaderResponse, error) {
		request := &wire.ForwardToLeaderRequest{Group: groupID, LeaderAddress: leaderAddress, Method: method, Header: []byte{0xff}}
		return wire.ForwardToLeader.Call(t.Context(), c.pool.Get(voters[1]), request)
	}
	method := uint32(wire.UpdateDirectory.ID)
	var response *wire.ForwardToLeaderResponse
	testutil.WaitUntil(t, "the preferred leader responds", func() bool {
		response, _ = forwardCall(wire.RootGroup, voters[0], method)
		return response != nil
	})
	if link.Code(response.ErrorCode) != link.CodeInvalid || !strings.Contains(string(response.ErrorMessage), "malformed UpdateDirectory") {
		t.Errorf("the response is %v; expected the leader's rejection of the header", response)
	}
	for _, test := range []struct {
		groupID, method uint32
		leaderAddress   string
		expected        link.Code
	}{
		{wire.RootGroup, method, c.startMockGateway(1), link.CodeNotLeader},
		{wire.RootGroup, method, "", link.CodeNotLeader},
		{99, method, voters[0], link.CodeNotLeader},
		{wire.RootGroup, method + 1<<16, voters[0], link.CodeInvalid},
		{wire.RootGroup, uint32(wire.ForwardToLeader.ID), voters[0], link.CodeInvalid},
	} {
		if _, err := forwardCall(test.groupID, test.leaderAddress, test.method); link.GetCode(err) != test.expected {
			t.Errorf("%+v returned %v", test, err)
		}
	}
}
