package transfer

import (
	"fmt"
	"io/fs"
	"os"

	"github.com/selwyn-commons/holdfast/client"
)

// PathFile is a file that was opened by its path. Many programs save a file by renaming another onto that path, which leaves the open file unchanged.
type PathFile struct{ *os.File }

// Stat describes the open file. It fails with client.ErrModified if the path now has another file with another size or modification time.
func (f PathFile) Stat() (fs.FileInfo, error) {
	opened, err := f.File.Stat()
	if err != nil {
		return nil, err
	}
	// A path that has no file now has no later version either.
	if current, err := os.Stat(f.Name()); err == nil && !os.SameFile(opened, current) && (current.Size() != opened.Size() || !current.ModTime().Equal(opened.ModTime())) {
		return nil, fmt.Errorf("%s was %w", opened.Name(), client.ErrModified)
	}
	return opened, nil
}
