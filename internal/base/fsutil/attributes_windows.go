package fsutil

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/windows"
)

// fileTimeEpochSeconds is the time from the start of 1601, where a FILETIME begins, to that of 1970.
const fileTimeEpochSeconds = 11644473600

// SetModTime sets a file's modification time. Unlike os.Chtimes, it also works outside the years 1678 to 2262.
func SetModTime(root *os.Root, path string, modTime time.Time) error {
	ticks := (modTime.Unix()+fileTimeEpochSeconds)*1e7 + int64(modTime.Nanosecond()/100)
	if ticks <= 0 {
		return fmt.Errorf("modTime is %v; expected a time after 1600", modTime)
	}
	file, err := root.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	modified := windows.Filetime{LowDateTime: uint32(ticks), HighDateTime: uint32(ticks >> 32)}
	return errors.Join(windows.SetFileTime(windows.Handle(file.Fd()), nil, nil, &modified), file.Close())
}

// copyOwner does nothing, because a new file inherits its directory's access list.
func copyOwner(*os.File, string) error { return nil }
