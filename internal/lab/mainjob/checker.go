package mainjob

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/lab/load"
	"github.com/selwyn-commons/holdfast/internal/lab/replay"
	"github.com/selwyn-commons/holdfast/internal/peer"
	"github.com/selwyn-commons/holdfast/internal/protocol/crypt"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	// acknowledgementCheckInterval is the shortest time between two sampled acknowledgements.
	acknowledgementCheckInterval = 50 * time.Millisecond

	violationAcknowledgement = "acknowledgement_rule"
	violationCopyLimit       = "copy_limit"
)

// CheckReport says how much the checks of promises covered. Their findings are violations.
type CheckReport struct {
	AcknowledgementCount      int `json:"acknowledgements"`
	AcknowledgementErrorCount int `json:"acknowledgement_errors"`
	DiskScanCount             int `json:"disk_scans"`
	// DiskErrorCount counts data directories that could not be read, as during a wipe.
	DiskErrorCount int `json:"disk_errors"`
	// FileCountOnDisk is the largest number of distinct files that a scan found.
	FileCountOnDisk int `json:"files_on_disk"`
	// MaxCopiesOnDisk is the largest number of copies of one file on online and recently departed peers.
	MaxCopiesOnDisk int `json:"max_copies_on_disk"`
}

// checker verifies the acknowledgement rule and the copy limit. Each check writes only its own fields of report.
type checker struct {
	generator   *load.Generator
	listPeers   func() []replay.PeerStatus
	listFileIDs func(dataDirectory string) ([]crypt.FileID, error)
	copyLimit   int
	// scanConcurrency is 1 while the load runs, with which a scan competes.
	scanConcurrency  int
	acknowledgements chan [32]byte
	report           CheckReport
}

func newChecker(listPeers func() []replay.PeerStatus, copyLimit int) *checker {
	return &checker{listPeers: listPeers, listFileIDs: listStoredFileIDs, copyLimit: copyLimit, scanConcurrency: 1, acknowledgements: make(chan [32]byte)}
}

func listStoredFileIDs(dataDirectory string) ([]crypt.FileID, error) {
	copies, err := peer.Inspect(dataDirectory)
	fileIDs := make([]crypt.FileID, len(copies))
	for index, stored := range copies {
		fileIDs[index] = stored.FileID
	}
	return fileIDs, err
}

// offerAcknowledgement passes hash on only when the checker is idle, so every checked acknowledgement is fresh.
func (c *checker) offerAcknowledgement(hash [32]byte) {
	select {
	case c.acknowledgements <- hash:
	default:
	}
}

// startAcknowledgementChecks returns an idempotent function that stops the checks and waits for them.
func (c *checker) startAcknowledgementChecks(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() {
		for syncutil.Sleep(ctx, acknowledgementCheckInterval) {
			select {
			case hash := <-c.acknowledgements:
				c.checkAcknowledgement(hash)
			case <-ctx.Done():
			}
		}
	})
	return func() {
		cancel()
		group.Wait()
	}
}

func (c *checker) listCopies(hash [32]byte) ([]client.Copy, error) {
	var answer client.CopyList
	err := c.generator.FetchJSON(fmt.Sprintf("/v1/files/%x/copies", hash), &answer)
	return answer.Copies, err
}

func (c *checker) checkAcknowledgement(hash [32]byte) {
	copies, err := c.listCopies(hash)
	// A 404 lists no copy of an acknowledged file, and fails the check below.
	if statusError, ok := errors.AsType[*load.StatusError](err); err != nil && (!ok || statusError.Code != http.StatusNotFound) {
		c.report.AcknowledgementErrorCount++
		return
	}
	c.report.AcknowledgementCount++
	peers, groups := map[string]bool{}, map[string]bool{}
	for _, stored := range copies {
		peers[stored.Peer], groups[stored.ChurnGroup] = true, true
	}
	if min(len(peers), len(groups)) < wire.AcknowledgementGroups {
		c.generator.RecordViolation(violationAcknowledgement, fmt.Sprintf("file %x is on %d peers in %d churn groups; expected at least %d of each: %v",
			hash, len(peers), len(groups), wire.AcknowledgementGroups, copies))
	}
}

// scanDisksDuring checks the copy limit scanCount times, evenly spaced inside duration.
func (c *checker) scanDisksDuring(ctx context.Context, duration time.Duration, scanCount int) error {
	start := time.Now()
	for index := range scanCount {
		if !syncutil.Sleep(ctx, time.Until(start.Add(duration*time.Duration(index+1)/time.Duration(scanCount+1)))) {
			return ctx.Err()
		}
		c.checkCopyLimit()
	}
	return nil
}

// checkCopyLimit counts each file's copies on the disks of the peers that the replay knows to be online or recently
// departed. A scan is not atomic, so the holders of a file over the limit are scanned again: copies that both scans
// find on counted peers existed at the same time.
func (c *checker) checkCopyLimit() {
	holdersByFile := c.scanDisks(func(string) bool { return true })
	c.report.DiskScanCount++
	c.report.FileCountOnDisk = max(c.report.FileCountOnDisk, len(holdersByFile))
	suspectPeers := map[string]bool{}
	for _, holders := range holdersByFile {
		if len(holders) > c.copyLimit {
			for _, name := range holders {
				suspectPeers[name] = true
			}
		}
	}
	confirmedHolders := c.scanDisks(func(name string) bool { return suspectPeers[name] })
	for fileID, holders := range holdersByFile {
		if len(holders) > c.copyLimit {
			holders = slices.DeleteFunc(holders, func(name string) bool { return !slices.Contains(confirmedHolders[fileID], name) })
		}
		c.report.MaxCopiesOnDisk = max(c.report.MaxCopiesOnDisk, len(holders))
		if len(holders) > c.copyLimit {
			c.generator.RecordViolation(violationCopyLimit, fmt.Sprintf("file ID %s has %d counted copies; the limit is %d: %v", fileID, len(holders), c.copyLimit, holders))
		}
	}
}

// scanDisks returns, by file ID, the names of the selected and counted peers that store the file, once for each copy.
func (c *checker) scanDisks(isSelected func(peerName string) bool) map[crypt.FileID][]string {
	holdersByFile := map[crypt.FileID][]string{}
	var (
		group errgroup.Group
		mutex sync.Mutex
	)
	group.SetLimit(c.scanConcurrency)
	for _, status := range c.listPeers() {
		if !status.HasStarted || !status.IsCounted || !isSelected(status.Name) {
			continue
		}
		group.Go(func() error {
			fileIDs, err := c.listFileIDs(status.DataDirectory)
			mutex.Lock()
			defer mutex.Unlock()
			if err != nil {
				c.report.DiskErrorCount++
				return nil
			}
			for _, fileID := range fileIDs {
				holdersByFile[fileID] = append(holdersByFile[fileID], status.Name)
			}
			return nil
		})
	}
	_ = group.Wait() // No function returns an error.
	return holdersByFile
}
