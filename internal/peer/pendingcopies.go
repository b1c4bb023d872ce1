package peer

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// The file of pending copies has a snapshot of package pendingcopy. It is overwritten in place and not synced, so it outlasts the
// process, but a power loss can leave an earlier one.
const pendingCopiesFileName = "holdfast-pending"

func (d *daemon) restorePendingCopies() {
	snapshot, err := os.ReadFile(filepath.Join(d.directory, pendingCopiesFileName))
	if err == nil {
		err = d.pendingCopies.Restore(snapshot)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		d.logger.Warn("the file of pending copies is unusable, so no copy is pending", "file", pendingCopiesFileName, "error", err)
	}
	d.pendingCopies.Save = d.savePendingCopies
}

func (d *daemon) savePendingCopies(snapshot []byte) error {
	file, err := d.openStateFile(pendingCopiesFileName)
	if err != nil {
		return err
	}
	_, err = file.Write(snapshot)
	return errors.Join(err, file.Close())
}
