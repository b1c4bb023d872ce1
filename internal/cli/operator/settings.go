package operator

import (
	"context"

	"github.com/selwyn-commons/holdfast/internal/protocol/link"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

// RaiseRedundancy commits higher values of target, spare or floor, and returns the new directory.
func (s *Session) RaiseRedundancy(ctx context.Context, redundancy *wire.Redundancy) (*wire.Directory, error) {
	directory, err := s.GetCurrentDirectory(ctx)
	if err == nil {
		err = requireCatalogVersion2(directory, "a change of settings")
	}
	if err != nil {
		return nil, err
	}
	return s.UpdateDirectory(ctx, &wire.UpdateDirectoryRequest{RaiseRedundancy: redundancy})
}

func requireCatalogVersion2(directory *wire.Directory, operation string) error {
	if directory.HasCatalogVersion(wire.CatalogVersion2) {
		return nil
	}
	return link.Errorf(link.CodeUnavailable, "%s needs catalog version %d; upgrade every coordinator first", operation, wire.CatalogVersion2)
}
