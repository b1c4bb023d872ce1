package catalog

import (
	"github.com/cockroachdb/pebble/v2"

	"github.com/selwyn-commons/holdfast/internal/base/background"
	"github.com/selwyn-commons/holdfast/internal/base/pebbleutil"
)

// BackgroundViewer is a Viewer whose reads are background work. Their iterators yield by themselves.
type BackgroundViewer struct {
	Database Viewer
	Class    *background.Class
	Kind     background.Kind
}

// View implements Viewer.
func (v BackgroundViewer) View(read func(pebble.Reader) error) (err error) {
	v.Class.Run(v.Kind, func(turn *background.Turn) {
		err = v.Database.View(func(reader pebble.Reader) error {
			return read(pebbleutil.YieldingReader{Reader: reader, Yield: turn.Yield})
		})
	})
	return err
}
