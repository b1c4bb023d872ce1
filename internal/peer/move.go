package peer

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/peer/pack"
)

// movingIdentityFileName has the identity in the destination of an unfinished move, where no peer can start.
const movingIdentityFileName = "holdfast-moving-identity.json"

// Move takes a stopped peer to another directory. The caller stores it durably before and after CopyFiles. Until the second
// time, the source is the peer's directory, and an interrupted move is repeated or abandoned. Afterwards the destination is,
// and the caller repeats Activate and RemoveSource until they have run. At every point one directory has all copies.
type Move struct {
	Source      string `json:"source"`
	Destination string `json:"destination"`
	// SourceDigest, which CopyFiles sets, changes if a peer writes to the source's packs.
	SourceDigest []byte `json:"source_digest,omitempty"`
}

// CheckDestination returns an error unless the destination, which it creates, has no peer and has room for the source's packs.
func (m *Move) CheckDestination() error {
	if err := fsutil.CreateDirectory(m.Destination); err != nil {
		return err
	}
	destinationBytes := pack.MeasureBytes(m.Destination)
	if hasFile(m.Destination, IdentityFileName) || destinationBytes > 0 && !m.isDestinationClaimed() {
		return fmt.Errorf("%s already has a peer's files; choose another directory", m.Destination)
	}
	freeBytes, _, err := fsutil.GetDiskSpace(m.Destination)
	if neededBytes := pack.MeasureBytes(m.Source); err == nil && neededBytes > freeBytes+destinationBytes {
		return fmt.Errorf("%s has %s free, but the copies need %s", m.Destination, humanize.Bytes(uint64(freeBytes)), humanize.Bytes(uint64(neededBytes)))
	}
	return err
}

// isDestinationClaimed reports whether the destination has an unfinished move of the source's peer.
func (m *Move) isDestinationClaimed() bool {
	return !hasFile(m.Destination, IdentityFileName) && m.hasSourceKey(filepath.Join(m.Destination, movingIdentityFileName))
}

// hasSourceKey reports whether the identity file at path has the key of the source's.
func (m *Move) hasSourceKey(path string) bool {
	source, sourceErr := readEnrollment(m.Source)
	data, _ := fsutil.ReadTextFile(path) // Without data, the parser fails.
	other, err := parseEnrollment(data)
	return sourceErr == nil && err == nil && bytes.Equal(source.KeySeed, other.KeySeed)
}

// CopyFiles follows CheckDestination. It copies and syncs the peer's files, and then reads them back. It only reads the source. reportProgress
// receives the completed share of the work.
func (m *Move) CopyFiles(ctx context.Context, reportProgress func(fraction float64)) error {
	return withLock(m.Source, func() error {
		return withLock(m.Destination, func() error { return m.copyLockedFiles(ctx, reportProgress) })
	})
}

// withLock runs action with the lock of directory. It does not create a directory whose drive is disconnected.
func withLock(directory string, action func() error) error {
	if _, err := os.Stat(directory); err != nil {
		return err
	}
	unlock, err := fsutil.WaitForLock(context.Background(), directory, lockTimeout)
	if err != nil {
		return err
	}
	defer func() { _ = unlock() }()
	return action()
}

func (m *Move) copyLockedFiles(ctx context.Context, reportProgress func(float64)) error {
	stored, err := readEnrollment(m.Source)
	if err != nil {
		return err
	}
	packPaths, digest, err := m.describeSource()
	if err = errors.Join(err, m.CheckDestination()); err != nil {
		return err
	}
	if err := errors.Join(fsutil.WriteJSONAtomic(filepath.Join(m.Destination, movingIdentityFileName), stored), removePeerFiles(m.Destination)); err != nil {
		return err
	}
	packDirectory := filepath.Dir(pack.GetIdentityCopyPath(m.Destination))
	if err := fsutil.CreateDirectory(packDirectory); err != nil {
		return err
	}
	paths := append(packPaths, slices.DeleteFunc(slices.Clone(stateFileNames), func(name string) bool { return name == IdentityFileName || !hasFile(m.Source, name) })...)
	meter := &progressMeter{ctx: ctx, totalBytes: 2 * pack.MeasureBytes(m.Source), report: reportProgress}
	checksums := make([]uint32, len(paths))
	for index, path := range paths {
		if checksums[index], err = copyAndSync(filepath.Join(m.Source, path), filepath.Join(m.Destination, path), meter); err != nil {
			return err
		}
	}
	// The second pass also displaces the drive's own cache.
	for index, path := range paths {
		if err := fsutil.EvictCache(filepath.Join(m.Destination, path)); err != nil {
			return err
		}
		if checksum, err := streamFile(filepath.Join(m.Destination, path), meter); err != nil {
			return err
		} else if checksum != checksums[index] {
			return fmt.Errorf("%s differs from its original, so its disk may be failing", filepath.Join(m.Destination, path))
		}
	}
	if err := errors.Join(fsutil.SyncDirectory(packDirectory), fsutil.SyncDirectory(m.Destination), fsutil.SyncDirectory(filepath.Dir(m.Destination))); err != nil {
		return err
	}
	m.SourceDigest = digest
	return nil
}

// describeSource lists the source's packs, with a digest of their names, sizes and modification times.
func (m *Move) describeSource() (packPaths []string, digest []byte, err error) {
	packPaths, err = pack.ListDurableFiles(m.Source)
	hash := sha256.New()
	for _, path := range packPaths {
		info, err := os.Stat(filepath.Join(m.Source, path))
		if err != nil {
			return nil, nil, err
		}
		fmt.Fprintln(hash, path, info.Size(), info.ModTime().UnixNano())
	}
	return packPaths, hash.Sum(nil), err
}

// progressMeter counts the bytes that are written to it, and fails once ctx has ended.
type progressMeter struct {
	ctx                   context.Context
	doneBytes, totalBytes int64
	report                func(float64)
}

func (p *progressMeter) Write(data []byte) (int, error) {
	p.doneBytes += int64(len(data))
	p.report(float64(p.doneBytes) / float64(max(p.totalBytes, p.doneBytes, 1)))
	return len(data), p.ctx.Err()
}

// streamFile writes a file to destination, and returns its checksum.
func streamFile(path string, destination io.Writer) (checksum uint32, err error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	hash := crc32.NewIEEE()
	_, err = io.Copy(io.MultiWriter(hash, destination), file)
	return hash.Sum32(), err
}

func copyAndSync(sourcePath, destinationPath string, meter io.Writer) (checksum uint32, err error) {
	file, err := os.OpenFile(destinationPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return 0, err
	}
	if checksum, err = streamFile(sourcePath, io.MultiWriter(file, meter)); err == nil {
		err = file.Sync()
	}
	return checksum, errors.Join(err, file.Close())
}

// Abandon deletes what an unfinished CopyFiles wrote. It deletes nothing while the source lacks its identity.
func (m *Move) Abandon() error {
	if !m.isDestinationClaimed() {
		return nil
	}
	return clearDirectory(m.Destination, func() error {
		if err := removePeerFiles(m.Destination); err != nil {
			return err
		}
		return os.Remove(filepath.Join(m.Destination, movingIdentityFileName))
	})
}

// clearDirectory runs removeFiles with the directory's lock, and after a success deletes the lock file.
func clearDirectory(directory string, removeFiles func() error) error {
	if err := withLock(directory, removeFiles); err != nil {
		return err
	}
	return os.Remove(filepath.Join(directory, fsutil.LockFileName))
}

// Activate lets a peer start in the destination. It fails while that drive is disconnected.
func (m *Move) Activate() error {
	if !hasFile(m.Destination, IdentityFileName) {
		if err := fsutil.Rename(filepath.Join(m.Destination, movingIdentityFileName), filepath.Join(m.Destination, IdentityFileName)); errors.Is(err, fs.ErrNotExist) {
			return newNotEnrolledError(m.Destination)
		} else if err != nil {
			return err
		}
	}
	return fsutil.SyncDirectory(m.Destination)
}

// RemoveSource deletes the peer's files from the source, after Activate. It keeps them if they changed since CopyFiles.
func (m *Move) RemoveSource() error {
	return clearDirectory(m.Source, func() error {
		// The identities go first. Without one, no peer can have run since an interrupted removal.
		if HasIdentity(m.Source) {
			_, digest, err := m.describeSource()
			if err != nil || !bytes.Equal(digest, m.SourceDigest) || !m.hasSourceKey(filepath.Join(m.Destination, IdentityFileName)) {
				return errors.Join(err, errors.New("they have changed since they were copied"))
			}
			for _, path := range []string{pack.GetIdentityCopyPath(m.Source), filepath.Join(m.Source, IdentityFileName)} {
				if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return err
				}
			}
			if err := fsutil.SyncDirectory(m.Source); err != nil {
				return err
			}
		}
		return removePeerFiles(m.Source)
	})
}
