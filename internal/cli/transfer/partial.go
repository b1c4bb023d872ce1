package transfer

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

const (
	partialPrefix, partialSuffix = ".holdfast-", ".partial"
	// minResumeBytes is the size from which a failed download leaves its partial file for the next run.
	minResumeBytes = 4 << 20
	// syncBytes is how much is written between background syncs, so that the final sync has little left.
	syncBytes = 64 << 20
)

func isPartialName(baseName string) bool {
	baseName = strings.ToLower(baseName)
	return strings.HasPrefix(baseName, partialPrefix) && strings.HasSuffix(baseName, partialSuffix)
}

// makePartialPath depends on the content, so a partial file never continues with another version's bytes.
func makePartialPath(path string, file client.File) string {
	digest := sha256.Sum256([]byte(file.SHA256 + filepath.Base(path)))
	return filepath.Join(filepath.Dir(path), fmt.Sprintf("%s%x%s", partialPrefix, digest[:12], partialSuffix))
}

// makePrivatePath returns a path that no other run uses, for a result of makePartialPath. findSharedPath is its inverse.
func makePrivatePath(sharedPath string) string {
	return strings.TrimSuffix(sharedPath, partialSuffix) + "-" + rand.Text() + partialSuffix
}

// privateEnding matches what makePrivatePath appends, and so no name that a user gives to a copy of a partial file.
var privateEnding = regexp.MustCompile(`(-[A-Z2-7]{26,})+` + regexp.QuoteMeta(partialSuffix) + `$`)

func findSharedPath(privatePath string) (sharedPath string, isPrivate bool) {
	sharedPath = privateEnding.ReplaceAllLiteralString(privatePath, partialSuffix)
	return sharedPath, sharedPath != privatePath
}

// privatePartials has the private partial files that other runs have left or still use, by their shared path.
type privatePartials map[string][]string

// scanDirectory adds those of a directory. It adds none if that cannot be listed.
func (p privatePartials) scanDirectory(root *os.Root, path string) {
	directory, err := root.Open(path)
	if err != nil {
		return
	}
	defer directory.Close()
	for err == nil {
		var baseNames []string
		baseNames, err = directory.Readdirnames(1024)
		for _, baseName := range baseNames {
			if !isPartialName(baseName) {
				continue
			}
			privatePath := filepath.Join(path, baseName)
			if sharedPath, isPrivate := findSharedPath(privatePath); isPrivate {
				p[sharedPath] = append(p[sharedPath], privatePath)
			}
		}
	}
}

// removeRedundant is called once path has the content of file. It keeps what a running download has locked.
func (p privatePartials) removeRedundant(root *os.Root, path string, file client.File) {
	for _, privatePath := range p[makePartialPath(path, file)] {
		if info, err := root.Lstat(privatePath); err != nil || !info.Mode().IsRegular() {
			continue
		}
		if partial, err := root.Open(privatePath); err == nil {
			if isUnlocked := fsutil.TryLockFile(partial); partial.Close() == nil && isUnlocked {
				_ = root.Remove(privatePath) // The next run tries again.
			}
		}
	}
}

// errPartialInUse means that another run writes or has just finished a partial file.
var errPartialInUse = errors.New("another download uses the partial file")

var errPartialRemoved = newConflictError("another download has removed")

// openPartial returns a locked partial file, and how many bytes of it an earlier run wrote. A second writer would
// continue after the first has made the file its output.
func openPartial(root *os.Root, path string, mode fs.FileMode) (*os.File, int64, error) {
	file, err := root.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, mode)
	if errors.Is(err, fs.ErrExist) {
		if info, err := root.Lstat(path); err == nil && !info.Mode().IsRegular() {
			return nil, 0, newConflictError("%s is not a regular file; remove it", fsutil.JoinPath(root.Name(), path))
		}
		if file, err = root.OpenFile(path, os.O_RDWR, 0); errors.Is(err, fs.ErrNotExist) {
			err = errPartialInUse
		}
	}
	if err != nil {
		return nil, 0, err
	}
	if fsutil.TryLockFile(file) {
		opened, err := file.Stat()
		if err != nil {
			return nil, 0, errors.Join(err, file.Close())
		}
		// A file that another run has finished has lost this name.
		if current, err := root.Lstat(path); err == nil && current.Size() == opened.Size() {
			return file, opened.Size(), nil
		}
	}
	return nil, 0, cmp.Or(file.Close(), errPartialInUse)
}

// writeFile downloads an object into a partial file beside path, and passes that to commit once it is verified and
// synced. existing, if not nil, describes the file whose permissions it takes.
func (b *Batch) writeFile(ctx context.Context, root *os.Root, path string, existing fs.FileInfo, object client.Object, onProgress func(int64),
	commit func(partialPath string) error,
) (err error) {
	// A partial file has no lock just after its creation and during its commit, so a run that has finished path can remove it.
	defer func() {
		if !errors.Is(err, errPartialInUse) && !errors.Is(err, errPartialRemoved) && !errors.Is(err, fs.ErrNotExist) {
			return
		}
		if output, statErr := root.Lstat(path); statErr == nil && output.Mode().IsRegular() {
			if isFinished, _ := hasContent(ctx, root, path, output, object.File); isFinished {
				err = nil
			}
		}
	}()
	partialPath, mode := makePartialPath(path, object.File), fs.FileMode(0o666)
	if existing != nil {
		// The next run must be able to open the partial file of a read-only one.
		mode = existing.Mode().Perm() | 0o600
	}
	for isFirstAttempt := true; ; isFirstAttempt = false {
		partial, receivedBytes, err := openPartial(root, partialPath, mode)
		isPrivate := errors.Is(err, errPartialInUse)
		if isPrivate {
			partialPath = makePrivatePath(makePartialPath(path, object.File))
			partial, receivedBytes, err = openPartial(root, partialPath, mode)
		}
		if err != nil {
			return err
		}
		output := &partialWriter{file: partial, offset: receivedBytes, onProgress: onProgress}
		var received io.Reader
		if receivedBytes > 0 {
			received = io.NewSectionReader(partial, 0, receivedBytes)
		}
		if err = cmp.Or(b.archive.DownloadObject(ctx, object, received, output), output.waitForSync()); err == nil {
			err = partial.Sync()
		}
		written, statErr := partial.Stat()
		if err = cmp.Or(err, statErr, partial.Close()); err == nil {
			return commitPartial(ctx, root, partialPath, written, existing, object, commit)
		}
		isResumable := !isPrivate && output.offset >= minResumeBytes && (ctx.Err() != nil || errors.Is(err, client.ErrUnavailable))
		if !isResumable {
			_ = root.Remove(partialPath) // The next run replaces a file that is left.
		}
		// A crash may have damaged the earlier run's bytes.
		if !isFirstAttempt || receivedBytes == 0 || !errors.Is(err, client.ErrHashMismatch) {
			return err
		}
	}
}

// commitPartial passes the verified file that written describes to commit. Another run may have put its own file at
// partialPath, or may do so at any time, so the file first gets a name that no other run uses.
func commitPartial(ctx context.Context, root *os.Root, partialPath string, written, existing fs.FileInfo, object client.Object,
	commit func(partialPath string) error,
) (err error) {
	errReplaced := fmt.Errorf("%w %s; run the command again", errPartialRemoved, fsutil.JoinPath(root.Name(), partialPath))
	privatePath := makePrivatePath(partialPath)
	if err := root.Rename(partialPath, privatePath); errors.Is(err, fs.ErrNotExist) {
		return errReplaced
	} else if err != nil {
		return err
	}
	defer func() {
		if err != nil {
			_ = root.Remove(privatePath)
		}
	}()
	renamed, err := root.Lstat(privatePath)
	if err != nil {
		return err
	}
	// On FAT, a rename changes a file's identity too, so the content decides.
	if !os.SameFile(written, renamed) || renamed.Size() != object.Size {
		if isVerified, err := hasContent(ctx, root, privatePath, renamed, object.File); !isVerified {
			return cmp.Or(err, errReplaced)
		}
	}
	// Some filesystems refuse permissions or times, which is no reason to discard the content.
	if modTime := object.GetModTime(); !modTime.IsZero() {
		_ = fsutil.SetModTime(root, privatePath, modTime)
	}
	if existing != nil {
		_ = root.Chmod(privatePath, existing.Mode().Perm())
	}
	return commit(privatePath)
}

type partialWriter struct {
	file                 *os.File
	offset, syncedOffset int64
	onProgress           func(int64)
	// syncResult is not nil from the start of a background sync until its result is read.
	syncResult chan error
}

func (w *partialWriter) Write(data []byte) (int, error) {
	count, err := w.file.WriteAt(data, w.offset)
	w.offset += int64(count)
	w.onProgress(w.offset)
	if err == nil && w.offset-w.syncedOffset >= syncBytes && (w.syncResult == nil || len(w.syncResult) > 0) {
		err = w.waitForSync()
		result := make(chan error, 1)
		w.syncResult, w.syncedOffset = result, w.offset
		go func() { result <- w.file.Sync() }()
	}
	return count, err
}

// waitForSync returns the error of the background sync, which a later sync would not repeat.
func (w *partialWriter) waitForSync() (err error) {
	if w.syncResult != nil {
		err, w.syncResult = <-w.syncResult, nil
	}
	return err
}
