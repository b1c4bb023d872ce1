package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func newGetCommand() *cobra.Command {
	var outputPath string
	command := newBatchCommand(&cobra.Command{
		Use:   "get {SHA256 | BUCKET/KEY | BUCKET/PREFIX/} [OUTPUT]",
		Short: "Fetch a file or a directory, and verify it",
		Long: `Fetch a file into OUTPUT or to standard output, or every key under a prefix into the directory OUTPUT.

No file appears before all of it is verified. Running the command again skips the files that are already
there, and continues an interrupted large one.`,
		Example: `  holdfast get family/1998/photo.jpg .
  holdfast get family/letters restored`,
		SuggestFor: []string{"download"},
		Args:       cobra.RangeArgs(1, 2),
	}, []batchFlag{addOverwriteFlag, addIgnoredRecursiveFlag}, func(ctx context.Context, run *batchRun) error {
		if len(run.arguments) == 2 {
			if run.command.Flags().Changed("output") {
				return cliutil.UsageErrorf("both OUTPUT and --output are given; expected one")
			}
			outputPath = run.arguments[1]
		}
		return getSource(ctx, run, run.arguments[0], outputPath)
	}, completeName, completePath)
	command.Flags().StringVarP(&outputPath, "output", "o", standardStreamPath, "file or directory to write")
	return command
}

func getSource(ctx context.Context, run *batchRun, source, outputPath string) error {
	if outputPath == "" {
		return cliutil.UsageErrorf("OUTPUT is empty; expected a path, or '-' for standard output")
	}
	if cliutil.IsJSON(run.command) && (outputPath == standardStreamPath || isDescriptorOf(outputPath, run.command.OutOrStdout())) {
		return cliutil.UsageErrorf("--json needs an output file, because both would use standard output")
	}
	if isHash(source) {
		file, err := run.archive.Stat(ctx, source)
		if err != nil {
			return err
		}
		return getFile(ctx, run, client.Object{File: file}, outputPath)
	}
	name, err := parseName(source)
	if err != nil {
		return err
	}
	errNoOutput := cliutil.UsageErrorf("%s is no SHA-256 or whole key; a bucket or prefix needs an OUTPUT directory", source)
	if name.Key == "" && outputPath == standardStreamPath {
		return errNoOutput
	}
	selected, err := selectObjects(ctx, run.archive, name, true)
	if err != nil {
		return err
	}
	isFile := !selected.isPrefix
	if selected.isPrefix {
		if isFile, err = selected.isContentOfPrefix(ctx, run.archive, outputPath); err != nil {
			return err
		}
	}
	switch {
	case isFile:
		return getFile(ctx, run, *selected.first, outputPath)
	case outputPath == standardStreamPath:
		return errNoOutput
	}
	return getDirectory(ctx, run, selected.prefix.Key, selected, outputPath)
}

// isContentOfPrefix reports whether a name that ends with a slash means the key of that name, which has content. With
// other keys under it, that needs an output that cannot be a directory.
func (s selection) isContentOfPrefix(ctx context.Context, archive *client.Client, outputPath string) (bool, error) {
	if s.first == nil || s.first.Key != s.prefix.Key || s.first.Size == 0 {
		return false, nil
	}
	if info, err := os.Stat(outputPath); outputPath == standardStreamPath || err == nil && !info.IsDir() {
		return true, nil
	}
	others, err := archive.ListPage(ctx, s.prefix.Bucket, client.ListOptions{Prefix: s.prefix.Key, After: s.prefix.Key, Limit: 1})
	return len(others.Objects) == 0, err
}

func getDirectory(ctx context.Context, run *batchRun, prefix string, selected selection, directory string) error {
	if err := os.MkdirAll(directory, 0o777); err != nil { // The umask applies, as for mkdir.
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	plan, err := run.batch.PlanDownload(root, prefix, selected.listObjects(ctx, run.archive))
	if err != nil {
		return err
	}
	return run.runPlan(ctx, plan, "fetched", directory)
}

func getFile(ctx context.Context, run *batchRun, object client.Object, outputPath string) (err error) {
	if outputPath == standardStreamPath {
		return getToStream(ctx, run.archive, object, run.command.OutOrStdout())
	}
	var isUnchanged bool
	target, resolveErr := fsutil.ResolvePath(outputPath)
	switch info, statErr := os.Stat(outputPath); {
	case os.IsPathSeparator(outputPath[len(outputPath)-1]) || (statErr == nil && info.IsDir()):
		if isPrefix(object.Name) {
			return cliutil.UsageErrorf("OUTPUT is the directory %s, but the source has no file name; try %s", outputPath, fsutil.JoinPath(outputPath, "NAME"))
		}
		prefix, _ := path.Split(object.Key)
		return getDirectory(ctx, run, prefix, selection{first: &object}, outputPath)
	case statErr == nil && !info.Mode().IsRegular():
		// A rename would remove the device or pipe.
		err = getToDevice(ctx, run.archive, object, outputPath)
	case errors.Is(resolveErr, fsutil.ErrDescriptorPath):
		err = getToDescriptor(ctx, run.archive, object, target)
	case resolveErr != nil:
		err = fmt.Errorf("write %s: %w", outputPath, resolveErr)
	default:
		isUnchanged, err = run.batch.DownloadFile(ctx, object, target)
	}
	if err != nil {
		return err
	}
	if object.Key == "" {
		return cliutil.PrintResult(run.command, map[string]any{"sha256": strings.ToLower(object.SHA256), "size": object.Size, "path": outputPath}, "")
	}
	return cliutil.PrintResult(run.command, fileResult{object, outputPath, isUnchanged}, "")
}

// isDescriptorOf reports whether path, such as /dev/stdout, names a descriptor of output's file.
func isDescriptorOf(path string, output io.Writer) bool {
	file, isFile := output.(*os.File)
	if _, err := fsutil.ResolvePath(path); !isFile || !errors.Is(err, fsutil.ErrDescriptorPath) {
		return false
	}
	info, err := os.Stat(path)
	outputInfo, outputErr := file.Stat()
	return err == nil && outputErr == nil && os.SameFile(info, outputInfo)
}

func getToDevice(ctx context.Context, archive *client.Client, object client.Object, path string) error {
	output, err := openStream(ctx, path, os.O_WRONLY)
	if err != nil {
		return err
	}
	defer output.Close()
	return getToStream(ctx, archive, object, output)
}

// getToDescriptor opens path only once the content is verified, so a failed download leaves its file unchanged.
func getToDescriptor(ctx context.Context, archive *client.Client, object client.Object, path string) error {
	return withVerifiedContent(ctx, archive, object, func(content io.Reader) error {
		output, err := fsutil.OpenDescriptor(path)
		if err != nil {
			return err
		}
		return errors.Join(copyStream(ctx, output, content), output.Close())
	})
}

func getToStream(ctx context.Context, archive *client.Client, object client.Object, output io.Writer) error {
	return withVerifiedContent(ctx, archive, object, func(content io.Reader) error { return copyStream(ctx, output, content) })
}

func withVerifiedContent(ctx context.Context, archive *client.Client, object client.Object, use func(io.Reader) error) error {
	return withSpoolFile(func(spool *os.File) error {
		if err := archive.DownloadObject(ctx, object, nil, spool); err != nil {
			return err
		}
		if _, err := spool.Seek(0, io.SeekStart); err != nil {
			return fmt.Errorf("rewind spool file: %w", err)
		}
		return use(spool)
	})
}
