package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cliutil"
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
	if outputPath == standardStreamPath && cliutil.IsJSON(run.command) {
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
	switch {
	case err != nil:
		return err
	case !selected.isPrefix:
		return getFile(ctx, run, selected.objects[0], outputPath)
	case outputPath == standardStreamPath:
		return errNoOutput
	}
	return getDirectory(ctx, run, selected.prefix, selected.objects, outputPath)
}

func getDirectory(ctx context.Context, run *batchRun, prefix string, objects []client.Object, directory string) error {
	if err := os.MkdirAll(directory, 0o777); err != nil { // The umask applies, as for mkdir.
		return err
	}
	root, err := os.OpenRoot(directory)
	if err != nil {
		return err
	}
	defer root.Close()
	return run.runTasks(ctx, run.batch.PlanDownload(root, prefix, objects), "fetched", directory)
}

func getFile(ctx context.Context, run *batchRun, object client.Object, outputPath string) (err error) {
	if outputPath == standardStreamPath {
		return getToStream(ctx, run.archive, object, run.command.OutOrStdout())
	}
	var isUnchanged bool
	switch info, statErr := os.Stat(outputPath); {
	case os.IsPathSeparator(outputPath[len(outputPath)-1]) || (statErr == nil && info.IsDir()):
		if object.Key == "" {
			return cliutil.UsageErrorf("OUTPUT is the directory %s, but a SHA-256 has no name; try %s", outputPath, filepath.Join(outputPath, "NAME"))
		}
		prefix, _ := path.Split(object.Key)
		return getDirectory(ctx, run, prefix, []client.Object{object}, outputPath)
	case statErr == nil && !info.Mode().IsRegular():
		// A rename would remove the device or pipe.
		err = getToDevice(ctx, run.archive, object, outputPath)
	default:
		isUnchanged, err = run.batch.DownloadFile(ctx, object, outputPath)
	}
	if err != nil {
		return err
	}
	if object.Key == "" {
		return cliutil.PrintResult(run.command, map[string]any{"sha256": strings.ToLower(object.SHA256), "size": object.Size, "path": outputPath}, "")
	}
	return cliutil.PrintResult(run.command, fileResult{object, outputPath, isUnchanged}, "")
}

func getToDevice(ctx context.Context, archive *client.Client, object client.Object, path string) error {
	output, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer output.Close()
	return getToStream(ctx, archive, object, output)
}

func getToStream(ctx context.Context, archive *client.Client, object client.Object, output io.Writer) error {
	return withSpoolFile(func(spool *os.File) error {
		if err := archive.DownloadObject(ctx, object, nil, spool); err != nil {
			return err
		}
		if _, err := spool.Seek(0, io.SeekStart); err != nil {
			return fmt.Errorf("rewind spool file: %w", err)
		}
		_, err := io.Copy(output, spool)
		return err
	})
}
