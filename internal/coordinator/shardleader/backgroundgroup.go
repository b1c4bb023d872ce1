package shardleader

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/background"
	"github.com/selwyn-commons/holdfast/internal/coordinator/catalog"
)

type backgroundGroup struct {
	Group
	viewer catalog.BackgroundViewer
}

func (g backgroundGroup) View(read func(pebble.Reader) error) error { return g.viewer.View(read) }

// GetBackgroundGroup returns the shard's group, with views that are background work of kind.
func (a *shardAccess) GetBackgroundGroup(kind background.Kind) Group {
	return backgroundGroup{a.Group, catalog.BackgroundViewer{Database: a.Group, Class: a.Background, Kind: kind}}
}
