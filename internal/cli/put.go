package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/transfer"
)

const (
	// standardStreamPath stands for standard input or standard output.
	standardStreamPath = "-"
	// defaultBucket receives a directory that is stored without a destination.
	defaultBucket = "archive"
)

func newPutCommand() *cobra.Command {
	return newBatchCommand(&cobra.Command{
		Use:   "put PATH [BUCKET/KEY]",
		Short: "Store a file or a directory",
		Long: `Store a file, a directory, or standard input for '-'. A missing bucket is created.

A file without a destination has only its SHA-256, which is printed. A directory without one goes to
archive/NAME/. Running the command again skips the files whose holders prove that they have them.`,
		Example: `  holdfast put photo.jpg
  holdfast put photo.jpg family/1998/
  holdfast put scans family/letters --exclude .DS_Store --exclude '._*'`,
		SuggestFor: []string{"upload"},
		Args:       cobra.RangeArgs(1, 2),
	}, []batchFlag{addOverwriteFlag, addResendFlag, addDryRunFlag, addExcludeFlag, addIgnoredRecursiveFlag}, putPath, completePath, completeName)
}

func putPath(ctx context.Context, run *batchRun) error {
	path, input := run.arguments[0], run.command.InOrStdin()
	var destination client.Name
	if len(run.arguments) == 2 {
		var err error
		if destination, err = parseDestination(run.arguments[1]); err != nil {
			return err
		}
		isExpansion, err := run.isWildcardExpansion(ctx, path, run.arguments[1], destination.Bucket)
		if err != nil {
			return err
		}
		if isExpansion {
			return cliutil.UsageErrorf("the destination %[1]s is also a local path, but put takes one PATH; pass the parent directory, or s3://%[1]s", run.arguments[1])
		}
	}
	if path != standardStreamPath {
		file, err := openStream(ctx, path, os.O_RDONLY)
		if err != nil {
			return err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return err
		}
		if info.IsDir() {
			return putDirectory(ctx, run, path, destination)
		}
		if isPrefix(destination) {
			destination.Key += filepath.Base(path)
		}
		input = transfer.PathFile{File: file}
	} else if destination.Bucket != "" && isPrefix(destination) {
		return cliutil.UsageErrorf("the destination is %v; standard input needs a whole key", destination)
	}
	if len(run.options.Exclude) > 0 {
		return cliutil.UsageErrorf("%s is no directory; --exclude applies to the files in one", path)
	}
	source := findRegularFile(input)
	if source != nil && path != standardStreamPath {
		return putFile(ctx, run, source, source.Info.ModTime(), destination)
	}
	// A retry rereads the content, which a pipe does not allow.
	return withSpoolFile(func(spool *os.File) error {
		err := copyStream(ctx, spool, input)
		if err == nil && source != nil {
			err = source.CheckUnmodified()
		}
		if err != nil {
			return err
		}
		spooled, err := client.NewLocalFile(spool)
		if err != nil {
			return err
		}
		return putFile(ctx, run, spooled, time.Time{}, destination)
	})
}

// findRegularFile returns nil if input is a stream, or has content but reports size 0, as the files in /proc do.
func findRegularFile(input io.Reader) *client.LocalFile {
	file, hasStat := input.(client.StatReaderAt)
	if !hasStat {
		return nil
	}
	local, err := client.NewLocalFile(file)
	if err != nil || !local.Info.Mode().IsRegular() || transfer.ExceedsItsSize(local) {
		return nil
	}
	return local
}

// isWildcardExpansion reports whether two arguments look like the expansion of a wildcard: two files, or two paths at one depth.
// Paths in different directories, or a file and a directory that is named bucket or has a final slash, can also be a source and a
// local mirror if bucket exists.
func (r *batchRun) isWildcardExpansion(ctx context.Context, first, second, bucket string) (bool, error) {
	firstInfo, firstErr := os.Stat(first)
	secondInfo, secondErr := os.Stat(second)
	if secondErr != nil {
		// A shell also matches a dangling symbolic link.
		secondInfo, secondErr = os.Lstat(second)
	}
	if bothExist := firstErr == nil && secondErr == nil; !bothExist {
		return false, nil
	}
	if os.SameFile(firstInfo, secondInfo) && (firstInfo.IsDir() || strings.EqualFold(firstInfo.Name(), secondInfo.Name())) {
		return false, nil
	}
	mayBeDirectory := !secondInfo.Mode().IsRegular()
	isFileBesideMirror := !firstInfo.IsDir() && mayBeDirectory && (second == bucket || strings.HasSuffix(second, "/"))
	first, second = filepath.Clean(first), filepath.Clean(second)
	if filepath.Dir(first) == filepath.Dir(second) && !isFileBesideMirror {
		return true, nil
	}
	separator := string(filepath.Separator)
	if (firstInfo.IsDir() || mayBeDirectory) && strings.Count(first, separator) != strings.Count(second, separator) {
		return false, nil
	}
	hasBucket, err := r.hasBucket(ctx, bucket)
	return !hasBucket, err
}

func putFile(ctx context.Context, run *batchRun, file *client.LocalFile, modTime time.Time, destination client.Name) error {
	if destination.Bucket == "" {
		return putUnnamedFile(ctx, run, file)
	}
	if err := run.ensureBucket(ctx, destination.Bucket); err != nil {
		return err
	}
	destination, err := run.batch.RespellName(ctx, destination, client.Name{})
	if err != nil {
		return err
	}
	object, isUnchanged, err := run.batch.UploadFile(ctx, file, modTime, destination)
	if err != nil {
		return err
	}
	return run.printChange(destination.String(), "stored", isUnchanged, fileResult{Object: object, IsUnchanged: isUnchanged}, object.SHA256+"\n")
}

func putUnnamedFile(ctx context.Context, run *batchRun, file *client.LocalFile) error {
	var result client.PutResult
	size := file.Info.Size()
	if _, err := run.batch.RunOne(ctx, transfer.Task{Size: size, Run: func(ctx context.Context, onProgress func(int64)) (_ bool, err error) {
		if run.options.IsDryRun {
			if result.SHA256, err = run.archive.ComputeUploadHash(ctx, file, size); err == nil {
				err = run.batch.CheckUnnamedUpload(ctx, client.File{SHA256: result.SHA256, Size: size})
			}
		} else {
			result, err = run.archive.PutWithProgress(ctx, file, size, onProgress)
		}
		return false, err
	}}); err != nil {
		return err
	}
	return run.printChange(result.SHA256, "stored", false, result, result.SHA256+"\n")
}

// fileResult is the JSON result of a put or get of one named file.
type fileResult struct {
	client.Object
	Path        string `json:"path,omitempty"`
	IsUnchanged bool   `json:"unchanged"`
}

// findAbsolutePath is filepath.Abs, except that ".." leads where the filesystem takes it. A final symbolic link keeps its name.
func findAbsolutePath(directory string) (string, error) {
	elements := slices.DeleteFunc(strings.Split(filepath.ToSlash(directory), "/"), func(element string) bool { return element == "" || element == "." })
	if len(elements) == 0 || elements[len(elements)-1] != ".." {
		return filepath.Abs(directory)
	}
	if !filepath.IsAbs(directory) {
		workingDirectory, err := os.Getwd()
		if err != nil {
			return "", err
		}
		directory = fsutil.JoinPath(workingDirectory, directory)
	}
	return filepath.EvalSymlinks(directory)
}

func putDirectory(ctx context.Context, run *batchRun, directory string, destination client.Name) error {
	if destination.Bucket == "" {
		absolutePath, err := findAbsolutePath(directory)
		if err != nil {
			return err
		}
		destination = client.Name{Bucket: defaultBucket, Key: strings.Trim(filepath.Base(absolutePath), string(filepath.Separator))}
	}
	if err := run.ensureBucket(ctx, destination.Bucket); err != nil {
		return err
	}
	destination, err := run.batch.RespellName(ctx, makePrefix(destination), client.Name{})
	if err != nil {
		return err
	}
	plan, err := run.batch.PlanUpload(ctx, directory, destination)
	if err != nil {
		return err
	}
	return run.runPlan(ctx, plan, "stored", destination.String())
}

// checkBucket returns client.ErrNotFound if bucket does not exist.
func (r *batchRun) checkBucket(ctx context.Context, bucket string) error {
	// A credential that is limited to a prefix cannot list the whole bucket.
	if hasBucket, err := r.hasBucket(ctx, bucket); hasBucket || err != nil {
		return err
	}
	_, err := r.archive.ListPage(ctx, bucket, client.ListOptions{Limit: 1})
	return err
}

func (r *batchRun) hasBucket(ctx context.Context, bucket string) (bool, error) {
	buckets, err := r.archive.ListBuckets(ctx)
	return slices.ContainsFunc(buckets, func(other client.Bucket) bool { return other.Name == bucket }), err
}

func (r *batchRun) ensureBucket(ctx context.Context, bucket string) error {
	hasBucket, err := r.hasBucket(ctx, bucket)
	if err != nil || hasBucket {
		return err
	}
	if r.options.IsDryRun {
		// An invalid name, or one that the credential may not use, is not listed either.
		if err = r.checkBucket(ctx, bucket); errors.Is(err, client.ErrNotFound) {
			r.command.PrintErr(formatPlannedChange("bucket "+bucket, "created"))
			return nil
		}
		return err
	}
	if err = r.archive.CreateBucket(ctx, bucket); err == nil && !r.options.IsQuiet {
		fmt.Fprintf(r.command.ErrOrStderr(), "created bucket %s\n", bucket)
	}
	return err
}
