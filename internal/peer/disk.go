package peer

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/dustin/go-humanize"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

// By default, a peer leaves 1/freeSpaceDivisor of its disk, at most maxKeptFreeBytes, to the computer's other programs.
const (
	freeSpaceDivisor = 20
	maxKeptFreeBytes = 2e9
)

// errDirectoryReturned ends a daemon whose open files are no longer those at its data directory's path.
var errDirectoryReturned = errors.New("the data directory has returned as other files")

// getDiskBytes returns the size of the disk that has directory, or 0 if that is unknown.
func getDiskBytes(directory string) int64 {
	_, totalBytes, _ := fsutil.GetDiskSpace(directory)
	return totalBytes
}

// capQuota returns the quota that a disk of diskBytes can honour.
func capQuota(quotaBytes, diskBytes int64) int64 {
	if diskBytes > 0 {
		return min(quotaBytes, diskBytes)
	}
	return quotaBytes
}

func checkQuota(quotaBytes, diskBytes int64) error {
	if capQuota(quotaBytes, diskBytes) < quotaBytes {
		return fmt.Errorf("quota is %s; expected at most the size of the disk, %s (%d bytes)",
			humanize.Bytes(uint64(quotaBytes)), humanize.Bytes(uint64(diskBytes)), diskBytes)
	}
	return nil
}

func checkReserve(reserveBytes, diskBytes int64) error {
	if diskBytes > 0 && reserveBytes >= diskBytes {
		return fmt.Errorf("free-space reserve is %s; expected less than the size of the disk, %s",
			humanize.Bytes(uint64(reserveBytes)), humanize.Bytes(uint64(diskBytes)))
	}
	return nil
}

func (d *daemon) getReserveBytes(settings *Settings) int64 {
	return cmp.Or(settings.FreeSpaceReserveBytes, d.defaultReserveBytes)
}

// watchDirectory stops the daemon when its path leads to other files with an identity of the same cluster, as after a
// drive was mounted late, or again as another device.
func (d *daemon) watchDirectory(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-d.store.Replaced():
		}
		stored, err := readEnrollment(d.directory)
		if err != nil {
			continue
		}
		if own := d.enrollment.Load(); own == nil || stored.CAPublicKey.Equal(own.CAPublicKey) {
			d.stop(errDirectoryReturned)
		}
	}
}

// statDirectory returns a value for os.SameFile. On Windows, that would otherwise identify the directory at its first call.
func statDirectory(path string) (os.FileInfo, error) {
	directory, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer directory.Close()
	return directory.Stat()
}

// overwriteJSON writes a JSON document over a file's content, padded with spaces, and syncs it. It needs no free space
// if the file exists, and works while another process has the file open. A document within one sector is not torn.
func overwriteJSON(path string, data []byte) (err error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	_ = file.Chmod(0o600) // Some file systems have no modes.
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if _, err := file.Write(append(data, bytes.Repeat([]byte{' '}, max(0, int(info.Size())-len(data)))...)); err != nil {
		return err
	}
	return file.Sync()
}
