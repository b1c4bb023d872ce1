package fsutil

import (
	"os"

	"golang.org/x/sys/windows"
)

// evictCache relies on the purge that precedes an unbuffered open of a file without buffered handles.
func evictCache(path string) error {
	return retryWhileInUse(func() error {
		file, err := os.OpenFile(path, os.O_RDONLY|windows.O_FILE_FLAG_NO_BUFFERING, 0)
		if err != nil {
			return err
		}
		return file.Close()
	})
}
