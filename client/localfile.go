package client

import (
	"fmt"
	"io"
	"io/fs"
)

// StatReaderAt is content that reports its size and modification time, as *os.File does.
type StatReaderAt interface {
	io.ReaderAt
	Stat() (fs.FileInfo, error)
}

// LocalFile is one version of a file. Once the file's size or modification time changes, the read of its last byte
// fails with ErrModified, so that no gateway receives a complete body. Put and PutObject use one for any StatReaderAt.
type LocalFile struct {
	// Info describes the version.
	Info fs.FileInfo
	file StatReaderAt
	// endOffset is the offset at which the readers stop.
	endOffset int64
}

// NewLocalFile returns the current version of file.
func NewLocalFile(file StatReaderAt) (*LocalFile, error) {
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return &LocalFile{Info: info, file: file, endOffset: info.Size()}, nil
}

// ReadAt implements io.ReaderAt.
func (f *LocalFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.file.ReadAt(buffer, offset)
	if err != nil || offset+int64(count) >= f.endOffset {
		if modification := f.CheckUnmodified(); modification != nil {
			return 0, modification
		}
	}
	return count, err
}

// CheckUnmodified fails with ErrModified if the file's size or modification time differs from Info.
func (f *LocalFile) CheckUnmodified() error {
	current, err := f.file.Stat()
	if err == nil && (current.Size() != f.Info.Size() || !current.ModTime().Equal(f.Info.ModTime())) {
		err = fmt.Errorf("%s was %w", f.Info.Name(), ErrModified)
	}
	return err
}

// guardContent returns a LocalFile for the first size bytes of a StatReaderAt, and other content as it is.
func guardContent(content io.ReaderAt, size int64) (io.ReaderAt, error) {
	if local, isGuarded := content.(*LocalFile); isGuarded {
		// An empty version is never read, so this is its only check.
		return local, local.CheckUnmodified()
	}
	file, hasStat := content.(StatReaderAt)
	if !hasStat {
		return content, nil
	}
	local, err := NewLocalFile(file)
	if err != nil {
		return nil, err
	}
	local.endOffset = size
	return local, nil
}
