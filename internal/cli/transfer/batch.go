// Package transfer copies files and directories between a local disk and the archive.
//
// Invariants:
//   - A file appears under its final name only after its hash is verified and its bytes are synced.
//   - No key writes outside the output directory or through a symbolic link in it.
//   - Different content is replaced only under Options.Overwrite, and never by another key of the same batch.
//   - An upload counts as stored or unchanged only on the gateway's acknowledgement.
//   - The failure of one file does not stop the others, and running a batch again does only what is left.
//   - Memory does not grow with the number of files. Long lists are in temporary tables.
package transfer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize/english"
	"golang.org/x/sync/semaphore"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/glob"
	"github.com/selwyn-commons/holdfast/internal/base/scratch"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

const (
	// DefaultParallelism is the default of Options.Parallelism.
	DefaultParallelism = 64
	// A file counts as one more small file for each slotBytes, but minConcurrentFiles of any size fit in the default
	// parallelism. More large transfers would only divide the bandwidth, and fall below the gateway's minimum rate.
	slotBytes          = 128 << 10
	minConcurrentFiles = 8
	// A batch stops after maxConsecutiveOutages failures that say nothing about their file.
	maxConsecutiveOutages = 32
	// maxListedProblems bounds Summary.Failed and Summary.Ignored. The log has every problem.
	maxListedProblems = 10_000
)

// Options configures a Batch.
type Options struct {
	// Parallelism is the number of small files in flight.
	Parallelism int
	// Overwrite allows replacing different content, and an uploaded object's content type and modification time.
	Overwrite bool
	// Resend sends a file also when its name has the content, so that the holders' proofs are checked against it.
	Resend bool
	// IsDryRun makes uploads compare, but neither send nor change anything. Batch.OnPlanned then gets the tasks with work to do.
	IsDryRun bool
	// Exclude has patterns for the paths, relative to an uploaded directory, that are left out.
	Exclude []glob.Pattern
	// Log receives progress and problems: bars if it is a terminal, and otherwise lines.
	Log io.Writer
	// IsQuiet omits the progress.
	IsQuiet bool
}

// Problem describes a file that failed or was ignored.
type Problem struct {
	Path    string `json:"path"`
	Code    string `json:"code"`
	Message string `json:"message"`
}

// Summary counts the outcomes of a batch.
type Summary struct {
	DoneCount      int   `json:"done"`
	DoneBytes      int64 `json:"done_bytes"`
	UnchangedCount int   `json:"unchanged"`
	// ExcludedCount counts the files and directories that Options.Exclude matched.
	ExcludedCount int `json:"excluded,omitempty"`
	// RemainingCount counts the files that an interruption or an outage left undone. It is nil if their listing had not ended.
	RemainingCount *int `json:"remaining,omitempty"`
	// UnknownCount counts those of them whose change was interrupted, and may have been made.
	UnknownCount int `json:"unknown,omitempty"`
	FailedCount  int `json:"failed_count"`
	IgnoredCount int `json:"ignored_count"`
	// Failed and Ignored have the first problems of each kind.
	Failed   []Problem `json:"failed"`
	Ignored  []Problem `json:"ignored"`
	Seconds  float64   `json:"seconds"`
	IsDryRun bool      `json:"dry_run,omitempty"`
}

// Task is the work for one file.
type Task struct {
	// Path names the file in messages.
	Path string
	// Size is the number of bytes to transfer.
	Size int64
	// Run reports through onProgress how many of them it has.
	Run func(ctx context.Context, onProgress func(int64)) (isUnchanged bool, err error)
}

// Batch runs the tasks of one command.
type Batch struct {
	// limits are those of a gateway, once a dry run has asked for them.
	limits atomic.Pointer[client.Limits]

	// OnPlanned, if not nil, receives the paths that a dry run counts in Summary.DoneCount, in order and one call at a time.
	OnPlanned func(path string)
	// isUpload is set by PlanUpload. Unlike a download, an upload is not unavailable for the absence of one file's holders.
	isUpload  bool
	archive   *client.Client
	options   Options
	startedAt time.Time
	// isRepeatable means that the tasks change nothing in the archive, so a refused one may run again.
	isRepeatable bool
	tables       []*scratch.Table
	// encodingErr is the first failure to convert a row of tables.
	encodingErr error

	mutex       sync.Mutex
	log         io.Writer
	summary     Summary
	failureCode cliutil.ExitCode
	outageCount int
	// overloadStartTime is that of the first refusal of a task that ran alone, since the last success. It is zero without one.
	overloadStartTime time.Time
	lastOverloadTime  time.Time
	// remainingCount counts the listed tasks without a result, and isListing means that there may be more.
	remainingCount int
	isListing      bool
	// plannedGrowthBytes is what the writes of a dry run would add to their bucket.
	plannedGrowthBytes int64
}

// NewBatch returns an empty batch.
func NewBatch(archive *client.Client, options Options) *Batch {
	options.Parallelism = cmp.Or(options.Parallelism, DefaultParallelism)
	return &Batch{archive: archive, options: options, startedAt: time.Now(), log: options.Log, summary: Summary{Failed: []Problem{}, Ignored: []Problem{}}}
}

// RecordIgnored adds path to the summary as a file that the batch leaves out.
func (b *Batch) RecordIgnored(path, code, reason string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.summary.IgnoredCount++; b.summary.IgnoredCount <= maxListedProblems {
		b.summary.Ignored = append(b.summary.Ignored, Problem{path, code, reason})
	}
	fmt.Fprintln(b.log, cliutil.EscapeText("ignored "+path+": "+reason))
}

func (b *Batch) recordFailure(path string, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	code := cliutil.GetExitCode(err)
	if code == cliutil.ExitUsage {
		// The name of this file is invalid, not the command line.
		code = cliutil.ExitFailure
	}
	if b.summary.FailedCount++; b.summary.FailedCount <= maxListedProblems {
		b.summary.Failed = append(b.summary.Failed, Problem{path, code.String(), err.Error()})
	}
	if b.failureCode = cmp.Or(b.failureCode, code); b.failureCode != code {
		b.failureCode = cliutil.ExitFailure
	}
	fmt.Fprintln(b.log, cliutil.EscapeText("failed "+path+": "+err.Error()))
}

func isOverloaded(err error) bool {
	response, ok := errors.AsType[*client.Error](err)
	return ok && response.Code == "overloaded"
}

// isOutage reports whether err would have failed any file. A response without a code is a proxy's, so no gateway has examined the file.
func isOutage(err error) bool {
	if response, ok := errors.AsType[*client.Error](err); ok && response.Code != "" {
		return response.Code == "upload_refused" || response.Code == "outcome_unknown" || isOverloaded(err) || errors.Is(err, client.ErrDenied)
	}
	return errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrDenied)
}

func (b *Batch) recordInterruption() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !b.isRepeatable && !b.options.IsDryRun {
		b.summary.UnknownCount++
	}
}

// recordResult returns false when the batch should stop.
func (b *Batch) recordResult(task Task, isUnchanged bool, err error) bool {
	if err != nil {
		b.recordFailure(task.Path, err)
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.remainingCount--
	switch {
	case isOutage(err), b.isUpload && errors.Is(err, client.ErrUnavailable):
		b.outageCount++
	case err != nil:
	case isUnchanged:
		b.outageCount, b.overloadStartTime = 0, time.Time{}
		b.summary.UnchangedCount++
	default:
		b.outageCount, b.overloadStartTime = 0, time.Time{}
		b.summary.DoneCount++
		b.summary.DoneBytes += task.Size
		if b.options.IsDryRun && b.OnPlanned != nil {
			b.OnPlanned(task.Path)
		}
	}
	return b.outageCount < maxConsecutiveOutages
}

// Run runs the tasks of plan concurrently. It returns an error unless every file of the batch succeeded or was ignored. The error
// has the exit code that all failures share, or ExitFailure.
func (b *Batch) Run(ctx context.Context, plan Plan) (Summary, error) {
	b.remainingCount = plan.taskCount
	summary, err := b.runTasks(ctx, startProgress(b.options, plan), func(yield func(Task) bool) {
		plan.tasks(func(task Task) bool { return b.checkTables() == nil && yield(task) })
	})
	return summary, cmp.Or(b.checkTables(), err)
}

// RunReads is Run for tasks that change nothing in the archive.
func (b *Batch) RunReads(ctx context.Context, tasks []Task) (Summary, error) {
	b.isRepeatable = true
	return b.Run(ctx, NewPlan(tasks...))
}

// RunSequence is Run for tasks without a Size that are listed while others run, so that its memory does not grow with
// their number. An error ends the sequence.
func (b *Batch) RunSequence(ctx context.Context, tasks iter.Seq2[Task, error]) (Summary, error) {
	display := startProgress(b.options, Plan{})
	var listErr error
	b.isListing = true
	summary, err := b.runTasks(ctx, display, func(yield func(Task) bool) {
		for task, err := range tasks {
			if err != nil {
				listErr = fmt.Errorf("the listing is incomplete; run the command again to continue: %w", err)
				return
			}
			display.taskCount.Add(1)
			b.mutex.Lock()
			b.remainingCount++
			b.mutex.Unlock()
			if !yield(task) {
				return
			}
		}
		b.isListing = false
	})
	return summary, cmp.Or(listErr, err)
}

func (b *Batch) runTasks(parent context.Context, display *progress, tasks iter.Seq[Task]) (Summary, error) {
	ctx, cancel := context.WithCancel(parent)
	defer cancel()
	b.log = display.log
	slotCount := int64(b.options.Parallelism)
	slots := semaphore.NewWeighted(slotCount)
	var running sync.WaitGroup
	var previousDone chan struct{}
	for task := range tasks {
		weight := min(1+task.Size/slotBytes, DefaultParallelism/minConcurrentFiles, slotCount)
		if slots.Acquire(ctx, weight) != nil {
			break
		}
		predecessor, done := previousDone, make(chan struct{})
		previousDone = done
		running.Go(func() {
			defer close(done)
			held := &heldSlots{slots: slots, maxWeight: slotCount, weight: weight}
			if b.options.IsDryRun {
				// Its successors keep their slots until it ends, so a greater weight could deadlock.
				held.maxWeight = weight
			}
			defer func() { slots.Release(held.weight) }()
			onProgress, finish := display.trackTask(task)
			isUnchanged, err := b.runWithBackoff(ctx, task, held, onProgress)
			// A dry run prints its paths in the order of the tasks.
			if b.options.IsDryRun && b.OnPlanned != nil && predecessor != nil {
				<-predecessor
			}
			finish(err == nil)
			if err != nil && ctx.Err() != nil {
				b.recordInterruption()
			} else if !b.recordResult(task, isUnchanged, err) {
				cancel()
			}
		})
	}
	running.Wait()
	display.stop()
	return b.summarize(parent.Err())
}

// summarize takes the error of the batch's context.
func (b *Batch) summarize(interruption error) (Summary, error) {
	summary, remaining := b.summary, "an unknown number of files left"
	if !b.isListing {
		summary.RemainingCount, remaining = new(b.remainingCount), english.Plural(b.remainingCount, "file", "")+" left"
	}
	if summary.UnknownCount > 0 {
		remaining += fmt.Sprintf(", of which %d may have been changed", summary.UnknownCount)
	}
	summary.Seconds, summary.IsDryRun = time.Since(b.startedAt).Seconds(), b.options.IsDryRun
	slices.SortFunc(summary.Failed, func(first, second Problem) int { return cmp.Compare(first.Path, second.Path) })
	switch {
	case (b.remainingCount > 0 || b.isListing) && interruption != nil:
		return summary, fmt.Errorf("%s; run the command again to continue: %w", remaining, interruption)
	case summary.FailedCount > 0:
		return summary, cliutil.WithExitCode(b.failureCode, fmt.Errorf("%s failed, %s; a rerun skips the others", english.Plural(summary.FailedCount, "file", ""), remaining))
	}
	return summary, nil
}

// RunOne runs a single task with progress, and returns its own error.
func (b *Batch) RunOne(ctx context.Context, task Task) (isUnchanged bool, err error) {
	ctx = b.WithOverloadRetry(ctx)
	if task.Size < minBarBytes {
		return task.Run(ctx, func(int64) {})
	}
	display := startProgress(b.options, NewPlan(task))
	defer display.stop()
	onProgress, finish := display.trackTask(task)
	isUnchanged, err = task.Run(ctx, onProgress)
	finish(err == nil)
	return isUnchanged, err
}

// ExplainConflict adds the corrective action to a conflict.
func ExplainConflict(err error) error {
	if errors.Is(err, client.ErrConflict) {
		return fmt.Errorf("%w; pass --overwrite to replace it", err)
	}
	return err
}

func newConflictError(format string, args ...any) error {
	return fmt.Errorf("%w: %s", client.ErrConflict, fmt.Sprintf(format, args...))
}
