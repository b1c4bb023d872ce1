package wire

import (
	"context"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// GetProgramVersion is served by coordinators and gateways.
var GetProgramVersion = link.Method[Empty, ProgramVersion]{ID: 72, Name: "GetProgramVersion"}

// A catalog version names a set of Raft commands and their effects. Each group raises its own by a command, once every
// coordinator implements it, and the directory's rises last. Only a command of a version above MinCatalogVersion needs a check.
const (
	// CatalogVersion2 has the commands that release 1 would reject or apply differently.
	CatalogVersion2 uint32 = 2
	// CatalogVersion3 has the commands and fields that a program of version 2 would reject or ignore.
	CatalogVersion3 uint32 = 3
	// CatalogVersion4 has a log that never goes back, and so numbers no acknowledgement.
	CatalogVersion4 uint32 = 4
	// CatalogVersion5 has the commands and fields that a program of version 4 would reject or ignore.
	CatalogVersion5 uint32 = 5
	// CatalogVersion6 has the commands and fields that a program of version 5 would reject or ignore.
	CatalogVersion6 uint32 = 6
	// MinCatalogVersion is the lowest version at which this program serves. It only replays the commands of lower ones.
	MinCatalogVersion = CatalogVersion4
	// CurrentCatalogVersion is the highest version that this program implements.
	CurrentCatalogVersion = CatalogVersion6
)

// HasCatalogVersion reports whether every coordinator implements version. The directory may be nil.
func (d *Directory) HasCatalogVersion(version uint32) bool {
	return max(1, d.GetCatalogVersion()) >= version
}

// HandleProgramVersion serves GetProgramVersion on mux.
func HandleProgramVersion(mux *link.Mux) {
	GetProgramVersion.Handle(mux, func(context.Context, *Empty) (*ProgramVersion, error) {
		return &ProgramVersion{CatalogVersion: CurrentCatalogVersion}, nil
	})
}

// ReadProgramVersion returns the highest catalog version that a server implements.
func ReadProgramVersion(ctx context.Context, server link.Caller) (uint32, error) {
	program, err := GetProgramVersion.Call(ctx, server, &Empty{})
	if link.GetCode(err) == link.CodeInvalid { // Version 1 lacks the method.
		return 1, nil
	}
	return program.GetCatalogVersion(), err
}

// CheckProgramVersion returns CodeConflict if the server at address does not implement a catalog version.
func CheckProgramVersion(ctx context.Context, server link.Caller, address string, version uint32) error {
	implemented, err := ReadProgramVersion(ctx, server)
	if err != nil {
		return fmt.Errorf("ask %s for its version: %w", address, err)
	}
	if implemented < version {
		return link.Errorf(link.CodeConflict, "%s implements catalog version %d, not %d; upgrade it", address, implemented, version)
	}
	return nil
}
