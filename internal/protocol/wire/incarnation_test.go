package wire

import (
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

func TestDelayedIncarnationChangesHaveNoEffect(t *testing.T) {
	register := func(id, previousID uint64) *UpdateDirectoryRequest {
		return &UpdateDirectoryRequest{RegisterGateway: &IncarnationChange{Address: "gateway", Id: id, PreviousId: previousID}}
	}
	stop := func(id uint64) *UpdateDirectoryRequest {
		return &UpdateDirectoryRequest{StopGateway: &IncarnationChange{Address: "gateway", Id: id}}
	}
	directory := &Directory{}
	for _, step := range []struct {
		name      string
		request   *UpdateDirectoryRequest
		code      link.Code
		isAwaited bool
	}{
		{"registration without an ID", register(0, 0), link.CodeInvalid, false},
		{"stop before the registration", stop(1), link.CodeOK, false},
		{"first registration", register(1, 0), link.CodeOK, true},
		{"first stop", stop(1), link.CodeOK, false},
		{"duplicate registration", register(1, 0), link.CodeOK, false},
		{"second registration", register(2, 1), link.CodeOK, true},
		{"delayed first registration", register(1, 0), link.CodeAborted, true},
		{"delayed first stop", stop(1), link.CodeOK, true},
		{"second stop", stop(2), link.CodeOK, false},
	} {
		err := directory.ApplyIncarnationChanges(step.request)
		if link.GetCode(err) != step.code || directory.AwaitsGateway("gateway") != step.isAwaited {
			t.Fatalf("%s: the result is %v and the directory %v; expected %v and isAwaited %t", step.name, err, directory, step.code, step.isAwaited)
		}
	}
}

func TestReplacedGatewayIsAwaitedUnlessSuccessorHasItsResources(t *testing.T) {
	const address = "gateway"
	directory := &Directory{CatalogVersion: CatalogVersion5}
	apply := func(request *UpdateDirectoryRequest, expectedCount int) {
		t.Helper()
		err := directory.ApplyIncarnationChanges(request)
		if replaced := directory.GatewayIncarnations[address].Replaced; err != nil || len(replaced) != expectedCount {
			t.Fatalf("after %v, the replaced processes are %v, %v; expected %d", request, replaced, err, expectedCount)
		}
	}
	register := func(directoryID, listenerID uint64, expectedCount int) {
		t.Helper()
		previousID := directory.GatewayIncarnations[address].GetId()
		apply(&UpdateDirectoryRequest{RegisterGateway: &IncarnationChange{
			Address: address, Id: previousID + 1, PreviousId: previousID, Resources: &GatewayResources{DirectoryId: directoryID, ListenerId: listenerID},
		}}, expectedCount)
	}
	stop := func(expectedCount int) {
		t.Helper()
		apply(&UpdateDirectoryRequest{StopGateway: &IncarnationChange{Address: address, Id: directory.GatewayIncarnations[address].Id}}, expectedCount)
		if directory.AwaitsGateway(address) != (expectedCount > 0) {
			t.Fatalf("AwaitsGateway is %t after a stop with %d replaced processes", directory.AwaitsGateway(address), expectedCount)
		}
	}
	register(1, 1, 0)
	register(1, 2, 0) // after a reboot
	register(2, 2, 0) // on an empty disk
	stop(0)
	register(3, 3, 0) // on another machine, after a stop
	register(4, 4, 1) // on another machine, without one
	stop(1)
	register(3, 5, 0) // The replaced one returns.
	for count := range maxReplacedGateways {
		register(0, 0, count+1)
	}
	register(0, 0, 1)
	apply(&UpdateDirectoryRequest{ForgetReplacedGateways: address}, 0)
	directory.CatalogVersion = CatalogVersion4
	register(6, 6, 0)
}

func TestNewEpochAwaitsReplacedGateways(t *testing.T) {
	const address = "gateway"
	register := func(directory *Directory, directoryIDs ...uint64) *Directory {
		for _, id := range directoryIDs {
			change := &IncarnationChange{Address: address, Id: id, PreviousId: directory.GatewayIncarnations[address].GetId(), Resources: &GatewayResources{DirectoryId: id}}
			if err := directory.registerIncarnation(change); err != nil {
				t.Fatal(err)
			}
		}
		return directory
	}
	// The lists have the data directories of the registrations, in order.
	for name, test := range map[string]struct {
		stored, lost, next []uint64
		expectedCount      int
	}{
		"never replaced":             {[]uint64{1}, []uint64{1}, []uint64{1}, 0},
		"replaced in the history":    {[]uint64{1, 2}, nil, []uint64{2}, 1},
		"replaced in both":           {[]uint64{1, 2}, []uint64{1, 2}, []uint64{2}, 1},
		"replaced in the lost time":  {nil, []uint64{1, 2}, []uint64{2}, 1},
		"replaced during the outage": {[]uint64{1}, nil, []uint64{2}, 1},
	} {
		directory := register(&Directory{CatalogVersion: CatalogVersion5}, test.stored...)
		directory.MergeGatewayProcesses(register(&Directory{CatalogVersion: CatalogVersion5}, test.lost...))
		if directory.BeginEpoch(1, 1); directory.GatewayIncarnations[address].GetId() != 0 {
			t.Errorf("%s: the new epoch has the incarnation %v; expected ID 0", name, directory.GatewayIncarnations[address])
		}
		if replaced := register(directory, test.next...).GatewayIncarnations[address].Replaced; len(replaced) != test.expectedCount {
			t.Errorf("%s: the replaced processes are %v; expected %d", name, replaced, test.expectedCount)
		}
	}
}
