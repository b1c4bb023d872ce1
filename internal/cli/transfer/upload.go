package transfer

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/base/glob"
	"github.com/selwyn-commons/holdfast/internal/base/mediatype"
	"github.com/selwyn-commons/holdfast/internal/base/scratch"
	"github.com/selwyn-commons/holdfast/internal/gateway/names"
)

// directoryBatchSize is the number of a directory's entries that are in memory at once.
const directoryBatchSize = 4096

// PlanUpload has a task for each regular file under directory, and each directory without one. A key is prefix.Key and
// the relative path with slashes; that of a directory ends with one. Symbolic links are reported, not followed.
func (b *Batch) PlanUpload(ctx context.Context, directory string, prefix client.Name) (plan Plan, err error) {
	b.isUpload = true
	// files has the size and the local path of each key.
	files, hasOtherSpellings := b.newTable(), false
	b.visitLocalFiles(ctx, directory, "", func(localPath, relativePath string, size int64) {
		// The top of a bucket has no marker.
		if key := prefix.Key + relativePath; key != "" {
			files.Set(key, append(binary.BigEndian.AppendUint64(nil, uint64(size)), localPath...))
			plan.countTask(size)
			hasOtherSpellings = hasOtherSpellings || hasOtherSpelling(key)
		}
	})
	stored, err := b.loadStoredObjects(ctx, prefix, files, hasOtherSpellings)
	if err != nil {
		return plan, err
	}
	respell := b.newSpeller(files.ListKeys, stored.ListKeys)
	if hasOtherSpellings {
		b.reportRespelledKeys(files.ListKeys, respell)
	}
	plan.tasks = func(yield func(Task) bool) {
		for key, value := range files.Scan("") {
			name, size, localPath := client.Name{Bucket: prefix.Bucket, Key: respell(key)}, int64(binary.BigEndian.Uint64(value)), string(value[8:])
			object := b.decodeObject(stored.Get(name.Key))
			task := b.makeFileTask(localPath, size, name, object)
			if strings.HasSuffix(name.Key, "/") {
				task = b.makeMarkerTask(localPath, name, object)
			}
			if !yield(task) {
				return
			}
		}
	}
	return plan, cmp.Or(ctx.Err(), b.checkTables())
}

// loadStoredObjects returns a table of the objects under prefix. Unless needsAll is set, it skips the pages without a key of files,
// so that a small upload into a large collection lists little.
func (b *Batch) loadStoredObjects(ctx context.Context, prefix client.Name, files *scratch.Table, needsAll bool) (*scratch.Table, error) {
	stored := b.newTable()
	for options := (client.ListOptions{Prefix: prefix.Key}); ; {
		page, err := b.archive.ListPage(ctx, prefix.Bucket, options)
		// A dry run has not created the bucket.
		if b.options.IsDryRun && errors.Is(err, client.ErrNotFound) || b.isWriteOnly(err) {
			return stored, nil
		} else if err != nil {
			return nil, err
		}
		for _, object := range page.Objects {
			stored.Set(object.Key, b.encodeObject(object))
		}
		if options.After = page.NextAfter; options.After != "" && !needsAll {
			options.After = skipToNextKey(files, options.After)
		}
		if options.After == "" {
			return stored, nil
		}
	}
}

// skipToNextKey returns a position from after on that precedes the next valid key of files, or "" if there is none.
func skipToNextKey(files *scratch.Table, after string) string {
	for key := range files.Scan(after + "\x00") {
		if _, lastSize := utf8.DecodeLastRuneInString(key); utf8.ValidString(key) && len(key) <= names.MaxKeyBytes {
			return max(after, key[:len(key)-lastSize])
		}
	}
	return ""
}

// visitLocalFiles calls visit for each regular file, and for each directory without one, whose relativePath ends with a slash or is
// empty. It reports whether it has called visit.
func (b *Batch) visitLocalFiles(ctx context.Context, directory, relativeDirectory string, visit func(localPath, relativePath string, size int64)) (hasVisited bool) {
	for entry, readErr := range readDirectory(directory) {
		if readErr != nil {
			b.recordFailure(directory, readErr)
			return hasVisited
		}
		localPath, relativePath := fsutil.JoinPath(directory, entry.Name()), relativeDirectory+entry.Name()
		if entry.IsDir() {
			relativePath += "/"
		}
		switch info, err := entry.Info(); {
		case ctx.Err() != nil:
			return hasVisited
		case slices.ContainsFunc(b.options.Exclude, func(pattern glob.Pattern) bool { return pattern.Matches(relativePath) }):
			b.summary.ExcludedCount++
		case err != nil:
			b.recordFailure(localPath, err)
		case entry.IsDir():
			hasVisited = b.visitLocalFiles(ctx, localPath, relativePath, visit) || hasVisited
		case info.Mode()&fs.ModeSymlink != 0:
			b.RecordIgnored(localPath, "symlink", "it is a symbolic link")
		case !info.Mode().IsRegular():
			b.RecordIgnored(localPath, "special", "it is a device, pipe or socket")
		case isPartialName(entry.Name()):
			b.RecordIgnored(localPath, "partial", "it is an unfinished download")
		default:
			visit(localPath, relativePath, info.Size())
			hasVisited = true
		}
	}
	if !hasVisited {
		visit(directory, relativeDirectory, 0)
	}
	return true
}

// readDirectory sorts each batch of entries by name. An error ends the sequence.
func readDirectory(path string) iter.Seq2[fs.DirEntry, error] {
	return func(yield func(fs.DirEntry, error) bool) {
		directory, err := os.Open(path)
		if err == nil {
			defer directory.Close()
		}
		for err == nil {
			var entries []fs.DirEntry
			entries, err = directory.ReadDir(directoryBatchSize)
			slices.SortFunc(entries, func(first, second fs.DirEntry) int { return strings.Compare(first.Name(), second.Name()) })
			for _, entry := range entries {
				if !yield(entry, nil) {
					return
				}
			}
		}
		if !errors.Is(err, io.EOF) {
			yield(nil, err)
		}
	}
}

// isWriteOnly reports whether an upload continues without the listing that failed with err. It then sends every file, and the
// gateway refuses to replace any. A dry run would have nothing to compare.
func (b *Batch) isWriteOnly(err error) bool {
	refusal, isResponse := errors.AsType[*client.Error](err)
	return isResponse && refusal.StatusCode == http.StatusForbidden && !b.options.IsDryRun
}

func (b *Batch) makeMarkerTask(directory string, name client.Name, stored client.Object) Task {
	return Task{Path: directory, Run: func(ctx context.Context, _ func(int64)) (bool, error) {
		_, isUnchanged, err := b.uploadContent(ctx, name, stored, strings.NewReader(""), 0, client.PutOptions{ContentType: "application/x-directory"})
		return isUnchanged, err
	}}
}

func (b *Batch) makeFileTask(localPath string, size int64, name client.Name, stored client.Object) Task {
	return Task{localPath, size, func(ctx context.Context, onProgress func(int64)) (bool, error) {
		file, err := os.Open(localPath)
		if err != nil {
			return false, err
		}
		defer file.Close()
		local, err := client.NewLocalFile(PathFile{file})
		if err != nil {
			return false, err
		}
		if ExceedsItsSize(local) {
			return false, fmt.Errorf("it has more than its reported %d bytes; put it by itself", local.Info.Size())
		}
		_, isUnchanged, err := b.uploadFile(ctx, local, local.Info.ModTime(), name, stored, onProgress)
		return isUnchanged, err
	}}
}

// ExceedsItsSize reports whether a file has content after its reported size, as those in /proc do.
func ExceedsItsSize(file *client.LocalFile) bool {
	// The read fails if the file has grown since, and so does the upload.
	count, _ := file.ReadAt(make([]byte, 1), file.Info.Size())
	return count > 0
}

// UploadFile stores one regular file under a name. modTime is zero if the content has none.
func (b *Batch) UploadFile(ctx context.Context, file *client.LocalFile, modTime time.Time, name client.Name) (object client.Object, isUnchanged bool, err error) {
	// StatObject fails for an absent name while the catalog may have lost names. This listing does not, and the gateway
	// checks again that the upload replaces nothing.
	page, err := b.archive.ListPage(ctx, name.Bucket, client.ListOptions{Prefix: name.Key, Limit: 1})
	if err != nil && !errors.Is(err, client.ErrNotFound) && !b.isWriteOnly(err) {
		return object, false, err
	}
	var stored client.Object
	if len(page.Objects) > 0 && page.Objects[0].Key == name.Key {
		stored = page.Objects[0]
	}
	isUnchanged, err = b.RunOne(ctx, Task{file.Info.Name(), file.Info.Size(), func(ctx context.Context, onProgress func(int64)) (isUnchanged bool, err error) {
		object, isUnchanged, err = b.uploadFile(ctx, file, modTime, name, stored, onProgress)
		return isUnchanged, err
	}})
	return object, isUnchanged, err
}

func (b *Batch) uploadFile(ctx context.Context, file *client.LocalFile, modTime time.Time, name client.Name, stored client.Object, onProgress func(int64),
) (client.Object, bool, error) {
	options := client.PutOptions{ContentType: mediatype.Detect(name.Key, file), ModTime: modTime, OnProgress: onProgress}
	object, isUnchanged, err := b.uploadContent(ctx, name, stored, file, file.Info.Size(), options)
	if err == nil && !b.options.IsDryRun && errors.Is(file.CheckUnmodified(), client.ErrModified) {
		err = fmt.Errorf("%s was modified after it was read; %v has the complete earlier version", file.Info.Name(), name)
	}
	return object, isUnchanged, err
}

// uploadContent takes the object that the name has now, which is zero if it is absent. Content is unchanged only if
// the name has it and its holders prove that they do.
func (b *Batch) uploadContent(ctx context.Context, name client.Name, stored client.Object, content io.ReaderAt, size int64, options client.PutOptions,
) (object client.Object, isUnchanged bool, err error) {
	if options.SHA256, err = b.archive.ComputeUploadHash(ctx, content, size); err != nil {
		return object, false, err
	}
	// To attach known content instead, the gateway would read all of it through the holders' uplinks.
	options.AlwaysSend = true
	if options.SHA256 != stored.SHA256 {
		if stored.SHA256 != "" && !b.options.Overwrite {
			return object, false, ExplainConflict(newConflictError("%v exists with different content", name))
		}
		options.Overwrite = b.options.Overwrite
		object, err = b.putObject(ctx, name, content, size, options)
		return object, false, ExplainConflict(err)
	}
	if object = stored; !b.options.Resend {
		// A dry run confirms only the content, because confirming a name writes it. Proofs by hash need the permission
		// to write to every bucket, which a dry run does not test.
		if !b.options.IsDryRun {
			isUnchanged, err = b.archive.ConfirmObject(ctx, stored)
		} else if isUnchanged, err = b.archive.Confirm(ctx, stored.SHA256); errors.Is(err, client.ErrDenied) {
			isUnchanged, err = true, nil
		}
	}
	if err == nil && !isUnchanged {
		// Without Overwrite, the object keeps its metadata.
		object, err = b.putObject(ctx, name, content, size, options)
	}
	if !b.options.Overwrite {
		return object, isUnchanged, err
	}
	if hasAttributes := object.ContentType == options.ContentType && (options.ModTime.IsZero() || object.ModTime.Equal(options.ModTime)); err == nil && !hasAttributes {
		object.ContentType, object.ModTime, isUnchanged = options.ContentType, options.ModTime, false
		if !b.options.IsDryRun {
			object, err = b.archive.UpdateObject(ctx, object)
		}
	}
	// Another client has written the key since it was listed.
	if errors.Is(err, client.ErrConflict) {
		options.Overwrite = true
		object, err = b.putObject(ctx, name, content, size, options)
	}
	return object, isUnchanged, err
}

// putObject stores content. In a dry run, it only describes the object that it would store.
func (b *Batch) putObject(ctx context.Context, name client.Name, content io.ReaderAt, size int64, options client.PutOptions) (client.Object, error) {
	if b.options.IsDryRun {
		object := client.Object{Name: name, File: client.File{SHA256: options.SHA256, Size: size}, ContentType: options.ContentType, ModTime: options.ModTime}
		if err := names.Name(name).Validate(); err != nil {
			return object, err
		}
		if err := b.checkUploadSize(ctx, size); err != nil {
			return object, err
		}
		return object, b.CheckAdmission(ctx, name, object.File)
	}
	return b.archive.PutObject(ctx, name, content, size, options)
}
