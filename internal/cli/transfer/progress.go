package transfer

import (
	"fmt"
	"io"
	"os"
	"path"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"
	"golang.org/x/term"

	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

const (
	// minBarBytes is the size from which a file has its own bar.
	minBarBytes  = 1 << 20
	barInterval  = 100 * time.Millisecond
	lineInterval = 5 * time.Second
	labelWidth   = 24
)

// progress shows the state of a batch. Lines written to log appear above its bars.
type progress struct {
	log                             io.Writer
	totalBytes                      int64
	startedAt                       time.Time
	taskCount, finishedCount, bytes atomic.Int64
	// bars and totalBar are nil unless the output is a terminal.
	bars        *mpb.Progress
	totalBar    *mpb.Bar
	stopUpdates func()
}

type lockedWriter struct {
	mutex  sync.Mutex
	writer io.Writer
}

func (w *lockedWriter) Write(data []byte) (int, error) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.writer.Write(data)
}

func startProgress(options Options, plan Plan) *progress {
	p := &progress{log: &lockedWriter{writer: options.Log}, totalBytes: plan.totalBytes, startedAt: time.Now(), stopUpdates: func() {}}
	p.taskCount.Store(int64(plan.taskCount))
	if options.IsQuiet {
		return p
	}
	interval, update := lineInterval, func() { fmt.Fprintln(p.log, p.formatState()) }
	if file, ok := options.Log.(*os.File); ok && term.IsTerminal(int(file.Fd())) && os.Getenv("TERM") != "dumb" {
		p.bars = mpb.New(mpb.WithOutput(file))
		p.totalBar = p.bars.AddBar(0, mpb.AppendDecorators(decor.Any(func(decor.Statistics) string { return p.formatState() })))
		p.updateTotalBar()
		p.log = p.bars
		interval, update = barInterval, p.updateTotalBar
	}
	p.stopUpdates = syncutil.StartPeriodic(interval, update)
	return p
}

func (p *progress) updateTotalBar() {
	// Each file counts as a byte, so that a batch of empty files advances too.
	p.totalBar.SetTotal(p.totalBytes+p.taskCount.Load(), false)
	p.totalBar.SetCurrent(p.bytes.Load() + p.finishedCount.Load())
}

func (p *progress) formatState() string {
	bytes := p.bytes.Load()
	return fmt.Sprintf("%d of %d files, %s of %s, %s/s", p.finishedCount.Load(), p.taskCount.Load(), cliutil.FormatBytes(bytes), cliutil.FormatBytes(p.totalBytes),
		cliutil.FormatBytes(int64(float64(bytes)/max(time.Since(p.startedAt).Seconds(), 0.001))))
}

// trackTask returns the functions through which a task reports its bytes so far, and its end.
func (p *progress) trackTask(task Task) (onProgress func(int64), finish func(hasSucceeded bool)) {
	var bar *mpb.Bar
	if p.bars != nil && p.taskCount.Load() > 1 && task.Size >= minBarBytes {
		label := fmt.Sprintf("%.*s", labelWidth, cliutil.EscapeText(path.Base(task.Path)))
		bar = p.bars.AddBar(0, mpb.PrependDecorators(decor.Name(label, decor.WCSyncSpaceR)),
			mpb.AppendDecorators(decor.CountersKiloByte("% .1f of % .1f", decor.WCSyncSpace)))
		// A total that is set afterwards does not complete the bar, which a retry may move back.
		bar.SetTotal(task.Size, false)
	}
	var reportedBytes atomic.Int64
	onProgress = func(bytes int64) {
		p.bytes.Add(bytes - reportedBytes.Swap(bytes))
		if bar != nil {
			bar.SetCurrent(bytes)
		}
	}
	return onProgress, func(hasSucceeded bool) {
		if hasSucceeded {
			onProgress(task.Size)
		}
		p.finishedCount.Add(1)
		if bar != nil {
			bar.Abort(true)
		}
	}
}

func (p *progress) stop() {
	p.stopUpdates()
	if p.bars != nil {
		p.updateTotalBar()
		p.totalBar.Abort(false)
		p.bars.Wait()
	}
}
