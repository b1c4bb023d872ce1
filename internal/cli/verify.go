package cli

import (
	"cmp"
	"context"
	"crypto"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/checksums"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/transfer"
)

func newVerifyCommand() *cobra.Command {
	return newBatchCommand(&cobra.Command{
		Use:   "verify MANIFEST BUCKET[/PREFIX]",
		Short: "Compare a collection with a checksum file or a BagIt bag",
		Long: `Compare the keys under a prefix with a donor's checksums, and list those that differ, are missing, or are extra.

MANIFEST is a file as sha256sum, md5sum or md5 writes it, '-' for standard input, or a BagIt bag's directory or manifest. Its
paths are relative to the prefix. SHA-256 and most MD5 checksums are compared with the catalog; others need a download.

The exit code is 7 if a file differs, 3 if one is missing, and 6 if a bag's payload has an extra one.`,
		Example: `  holdfast verify SHA256SUMS family/letters
  holdfast verify smith-bag donations/smith`,
		Args: cobra.ExactArgs(2),
	}, nil, verifyCollection, completePath, completeName)
}

// verifySummary is the JSON result of verify.
type verifySummary struct {
	MatchingCount  int `json:"matching"`
	DifferentCount int `json:"different"`
	MissingCount   int `json:"missing"`
	ExtraCount     int `json:"extra"`
	// UncheckedCount counts the files whose download failed or was not tried.
	UncheckedCount int                `json:"unchecked"`
	Failed         []transfer.Problem `json:"failed"`
	Code           string             `json:"code"`
}

// verifyFinding is a line that precedes the summary.
type verifyFinding struct {
	Status string `json:"status"`
	client.Name
	Expected string `json:"expected,omitempty"`
	Actual   string `json:"actual,omitempty"`
}

// verification is one run of verify.
type verification struct {
	*batchRun
	summary verifySummary
	// prefix has the manifest's files, without pathPrefix.
	prefix     client.Name
	pathPrefix string
	// isBag makes an extra payload file an error, and extraPayloadCount counts those.
	isBag             bool
	extraPayloadCount int
	// assumedHash is that of an entry which differs, and whose algorithm only its length has selected.
	assumedHash crypto.Hash
}

func verifyCollection(ctx context.Context, run *batchRun) error {
	name, err := parseName(run.arguments[1])
	if err != nil {
		return err
	}
	var manifest checksums.Manifest
	if run.arguments[0] == standardStreamPath {
		manifest, err = checksums.Parse(run.command.InOrStdin())
	} else {
		manifest, err = checksums.ReadFile(run.arguments[0])
	}
	if err != nil {
		return err
	}
	v := &verification{batchRun: run}
	if err := v.findPrefix(ctx, makePrefix(name), manifest); err != nil {
		return err
	}
	downloads, err := v.compareCatalog(ctx, manifest)
	if err != nil {
		return err
	}
	err = v.compareDownloads(ctx, downloads)
	summary := &v.summary
	switch {
	case summary.DifferentCount > 0:
		if err = fmt.Errorf("%d of %d checksums differ", summary.DifferentCount, len(manifest.Entries)); summary.MatchingCount == 0 && v.assumedHash != 0 {
			err = fmt.Errorf("%w; the list names no algorithm, so its checksums were taken for %v by their length, and BLAKE2 and SHA-3 are not supported", err, v.assumedHash)
		}
		err = cliutil.WithExitCode(cliutil.ExitCorrupt, err)
	case summary.MissingCount > 0:
		err = cliutil.WithExitCode(cliutil.ExitNotFound, fmt.Errorf("%d of %d paths have no key under %v", summary.MissingCount, len(manifest.Entries), v.prefix))
	case err == nil && v.extraPayloadCount > 0:
		err = cliutil.WithExitCode(cliutil.ExitConflict, fmt.Errorf("the bag's manifest lacks %d of the keys under %v", v.extraPayloadCount, v.prefix))
	}
	summary.Code = cliutil.GetExitCode(err).String()
	return errors.Join(err, cliutil.PrintResult(run.command, summary, fmt.Sprintf("%s: %d matching, %d different, %d missing, %d extra, %d unchecked\n",
		cliutil.EscapeText(v.prefix.String()), summary.MatchingCount, summary.DifferentCount, summary.MissingCount, summary.ExtraCount, summary.UncheckedCount)))
}

// findPrefix takes a prefix with a bag's declaration for a whole bag, wherever the manifest came from. For a bag's manifest, it
// takes any other prefix for the payload, unless the manifest also lists tag files.
func (v *verification) findPrefix(ctx context.Context, prefix client.Name, manifest checksums.Manifest) (err error) {
	if v.prefix, err = transfer.FindSpelling(ctx, v.archive, prefix); err != nil || !slices.ContainsFunc(manifest.Entries, checksums.Entry.HasPayloadPath) {
		return err
	}
	_, err = findListedObject(ctx, v.archive, client.Name{Bucket: prefix.Bucket, Key: v.prefix.Key + checksums.DeclarationName})
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return err
	}
	isWholeBag := err == nil
	if v.isBag = manifest.IsBag || isWholeBag; v.isBag && !slices.ContainsFunc(manifest.Entries, func(entry checksums.Entry) bool { return !entry.HasPayloadPath() }) {
		if v.pathPrefix = checksums.PayloadDirectory; isWholeBag {
			v.prefix.Key += checksums.PayloadDirectory
		}
	}
	return nil
}

// compareCatalog returns the pairs that the catalog cannot decide.
func (v *verification) compareCatalog(ctx context.Context, manifest checksums.Manifest) (downloads []checksums.Pair, err error) {
	getPath := func(object client.Object) string { return v.pathPrefix + strings.TrimPrefix(object.Key, v.prefix.Key) }
	for pair, err := range manifest.PairObjects(v.archive.ListObjects(ctx, v.prefix), getPath) {
		switch entry, object := pair.Entry, pair.Object; {
		case err != nil:
		case object == nil:
			v.summary.MissingCount++
			name := client.Name{Bucket: v.prefix.Bucket, Key: v.prefix.Key + strings.TrimPrefix(entry.Path, v.pathPrefix)}
			err = v.printFinding(verifyFinding{Status: "missing", Name: name, Expected: hex.EncodeToString(entry.Digest)})
		case entry == nil && isPrefix(object.Name) && object.Size == 0:
			// A directory's marker is no file.
		case entry == nil:
			if v.summary.ExtraCount++; v.isBag && strings.HasPrefix(getPath(*object), checksums.PayloadDirectory) {
				v.extraPayloadCount++
			}
			err = v.printFinding(verifyFinding{Status: "extra", Name: object.Name})
		case entry.Hash == crypto.SHA256:
			err = v.compareDigest(pair, object.SHA256)
		// The entity tag of a multipart upload is no MD5, so only an equal one decides.
		case entry.Hash == crypto.MD5 && object.ETag == hex.EncodeToString(entry.Digest):
			v.summary.MatchingCount++
		default:
			downloads = append(downloads, pair)
		}
		if err != nil {
			return nil, err
		}
	}
	return downloads, nil
}

func (v *verification) compareDownloads(ctx context.Context, pairs []checksums.Pair) error {
	digests, tasks := make([][]byte, len(pairs)), make([]transfer.Task, len(pairs))
	for index, pair := range pairs {
		tasks[index] = transfer.Task{Path: pair.Object.String(), Size: pair.Object.Size, Run: func(ctx context.Context, _ func(int64)) (bool, error) {
			hash := pair.Entry.Hash.New()
			err := v.archive.DownloadObject(ctx, *pair.Object, nil, hash)
			if err == nil {
				digests[index] = hash.Sum(nil)
			}
			return false, err
		}}
	}
	summary, err := v.batch.RunReads(ctx, tasks)
	v.summary.Failed = summary.Failed
	for index, pair := range pairs {
		if digests[index] == nil {
			v.summary.UncheckedCount++
		} else {
			err = cmp.Or(err, v.compareDigest(pair, hex.EncodeToString(digests[index])))
		}
	}
	if v.summary.UncheckedCount > 0 {
		// The batch's message promises that a rerun skips the finished files.
		return cliutil.WithExitCode(cliutil.GetExitCode(err), fmt.Errorf("%d of %d downloads did not finish", v.summary.UncheckedCount, len(pairs)))
	}
	return err
}

// compareDigest takes the object's digest in hexadecimal.
func (v *verification) compareDigest(pair checksums.Pair, actual string) error {
	expected := hex.EncodeToString(pair.Entry.Digest)
	if actual == expected {
		v.summary.MatchingCount++
		return nil
	}
	if v.summary.DifferentCount++; pair.Entry.IsHashAssumed {
		v.assumedHash = pair.Entry.Hash
	}
	return v.printFinding(verifyFinding{"different", pair.Object.Name, expected, actual})
}

func (v *verification) printFinding(finding verifyFinding) error {
	return cliutil.PrintItem(v.command, finding, finding.Status+": "+cliutil.EscapeText(finding.String())+"\n")
}
