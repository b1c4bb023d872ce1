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
