package wire

import (
	"context"
	"fmt"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
)

// GetProgramVersion is served by coordinators and gateways.
var GetProgramVersion = link.Method[Empty, ProgramVersion]{ID: 72, Name: "GetProgramVersion"}

// A catalog version names a set of Raft commands and their effects. During a rolling upgrade the replicas of a group run
// different programs, so a leader proposes a command only once the directory has the version that introduced it.
// State machines never read the version: a command's content alone determines its effect.
const (
	// CatalogVersion2 has the commands that release 1 would reject or apply differently.
	CatalogVersion2 uint32 = 2
	// CatalogVersion3 has the commands and fields that a program of version 2 would reject or ignore.
	CatalogVersion3 uint32 = 3
	// CatalogVersion4 has a log that never goes back, and so numbers no acknowledgement.
	CatalogVersion4 uint32 = 4
	// CurrentCatalogVersion is the highest version that this program implements.
	CurrentCatalogVersion = CatalogVersion4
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

// CheckProgramVersion returns CodeConflict if the server at address does not implement a catalog version.
func CheckProgramVersion(ctx context.Context, server link.Caller, address string, version uint32) error {
	program, err := GetProgramVersion.Call(ctx, server, &Empty{})
	if err != nil && link.GetCode(err) != link.CodeInvalid { // Release 1 does not know the method.
		return fmt.Errorf("ask %s for its version: %w", address, err)
	}
	if implemented := max(1, program.GetCatalogVersion()); implemented < version {
		return link.Errorf(link.CodeConflict, "%s implements catalog version %d, not %d; upgrade it", address, implemented, version)
	}
	return nil
}
