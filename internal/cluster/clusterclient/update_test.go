package clusterclient

import (
	"context"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

func TestUnrecordedUpdateIsRepeatedOnlyAtNextVersion(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name            string
		expectedVersion uint64
		// versionIncrements has the number of changes that precede the response to each attempt.
		versionIncrements []uint64
		expected          link.Code
	}{
		{"one change, which may be its own", 0, []uint64{1, 0}, link.CodeOK},
		{"two changes", 0, []uint64{2}, link.CodeUnavailable},
		{"one change before each attempt", 0, []uint64{1, 1}, link.CodeUnavailable},
		{"a caller that repeats after CodeAborted", 1, []uint64{1}, link.CodeUnavailable},
	} {
		mux, version, increments := link.NewMux(), uint64(1), test.versionIncrements
		wire.UpdateDirectory.Handle(mux, func(_ context.Context, request *wire.UpdateDirectoryRequest) (*wire.Directory, error) {
			if request.RevokePeerId != 0 {
				if len(increments) == 0 {
					return nil, link.Errorf(link.CodeInternal, "the change was repeated at version %d", version)
				}
				if version, increments = version+increments[0], increments[1:]; request.ExpectedVersion != version {
					return nil, link.Errorf(link.CodeAborted, "the directory has version %d", version)
				}
			}
			return &wire.Directory{CatalogVersion: wire.CatalogVersion2, Version: version}, nil
		})
		_, err := UpdateDirectory(t.Context(), mux, &wire.UpdateDirectoryRequest{RevokePeerId: 1, ExpectedVersion: test.expectedVersion})
		if link.GetCode(err) != test.expected || len(increments) > 0 {
			t.Errorf("%s: the result is %v, and %d attempts are missing; expected %v", test.name, err, len(increments), test.expected)
		}
	}
}
