//go:build unix

package upgrade

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
	"github.com/selwyn-commons/holdfast/internal/peer"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	upgradeBucket      = "upgrade"
	upgradeWorkerCount = 4
)

// statusCounter is an http.RoundTripper that counts responses by status code, and transport errors under 0.
type statusCounter struct {
	mutex  sync.Mutex
	counts map[int]int
}

func (s *statusCounter) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := http.DefaultTransport.RoundTrip(request)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil {
		s.counts[0]++
	} else {
		s.counts[response.StatusCode]++
	}
	return response, err
}

// upgradeLoad sends requests through a client that retries. Any error that outlasts the retries fails the test.
type upgradeLoad struct {
	testCluster
	workers     []*upgradeWorker
	responses   *statusCounter
	stopWorkers func()
}

// upgradeWorker is the only writer of its files and names, so it knows the one correct answer to each read.
type upgradeWorker struct {
	archive, singleAttempt *client.Client
	keyPrefix              string
	live, deleted          []clustertest.File
	// pending has the files whose delete an outdated gateway has not confirmed.
	pending      []clustertest.File
	objects      map[string][]byte
	roundCount   atomic.Int64
	longestRound time.Duration
}

func startUpgradeLoad(c testCluster) *upgradeLoad {
	load := &upgradeLoad{testCluster: c, responses: &statusCounter{counts: map[int]int{}}}
	options := client.Options{Gateways: c.Manifest().Gateways, Token: c.Manifest().Token, MaxAttempts: 20, HTTPClient: &http.Client{Transport: load.responses}}
	running, cancel := context.WithCancel(c.T.Context())
	var workers sync.WaitGroup
	load.stopWorkers = func() { cancel(); workers.Wait() }
	c.T.Cleanup(load.stopWorkers)
	for index := range upgradeWorkerCount {
		worker := &upgradeWorker{singleAttempt: c.API, keyPrefix: fmt.Sprint(index, "/"), objects: map[string][]byte{}}
		load.workers = append(load.workers, worker)
		workers.Go(func() {
			for syncutil.Sleep(running, 50*time.Millisecond) {
				startTime := time.Now()
				if err := worker.runRound(c.T.Context(), options); err != nil {
					c.T.Errorf("worker %d: %v", index, err)
					return
				}
				worker.longestRound = max(worker.longestRound, time.Since(startTime))
				worker.roundCount.Add(1)
			}
		})
	}
	return load
}

// waitForRounds waits until every worker has sent each kind of request to the current mix of releases.
func (l *upgradeLoad) waitForRounds() {
	var expectedCounts []int64
	for _, worker := range l.workers {
		expectedCounts = append(expectedCounts, worker.roundCount.Load()+8)
	}
	for index, worker := range l.workers {
		l.WaitUntil(func() error {
			if l.T.Failed() {
				l.T.FailNow()
			}
			if count := worker.roundCount.Load(); count < expectedCounts[index] {
				return fmt.Errorf("worker %d has finished %d rounds; expected %d", index, count, expectedCounts[index])
			}
			return nil
		})
	}
}

// runRound uses a new client, because one that has seen a gateway restart avoids that gateway for 30 s.
func (w *upgradeWorker) runRound(ctx context.Context, options client.Options) (err error) {
	if w.archive, err = client.New(options); err != nil {
		return err
	}
	return errors.Join(w.runHashRound(ctx), w.runNameRound(ctx))
}

// runHashRound uploads a file, repeats an earlier upload, deletes a file in every third round, and reads all three kinds.
func (w *upgradeWorker) runHashRound(ctx context.Context) error {
	roundIndex := w.roundCount.Load()
	content := clustertest.MakeContent([]int{100, 20_000, 300_000, 1_500_000}[roundIndex%4])
	result, err := w.archive.PutBytes(ctx, content)
	if err != nil {
		return fmt.Errorf("upload: %w", err)
	}
	copies, err := w.archive.ListCopies(ctx, result.SHA256)
	if err != nil || len(copies.Copies) < wire.AcknowledgementGroups {
		return errors.Join(err, fmt.Errorf("the acknowledged file %s has %d copies", result.SHA256, len(copies.Copies)))
	}
	w.live = append(w.live, clustertest.File{Content: content, Hash: result.SHA256, FileID: copies.FileID})
	if repeated, err := w.archive.PutBytes(ctx, w.live[rand.N(len(w.live))].Content); err != nil || repeated.Created {
		return errors.Join(err, fmt.Errorf("a repeated upload returned %+v; expected a known file", repeated))
	}
	for _, file := range []clustertest.File{w.live[len(w.live)-1], w.live[rand.N(len(w.live))]} {
		if err := w.checkFile(ctx, file.Hash, file.Content); err != nil {
			return err
		}
	}
	if roundIndex%3 != 0 {
		return w.checkFile(ctx, w.deleted[rand.N(len(w.deleted))].Hash, nil)
	}
	index := rand.N(len(w.live))
	file := w.live[index]
	w.live = slices.Delete(w.live, index, index+1)
	// A client that retries would wait for the upgrade of the last gateway.
	if err := w.singleAttempt.Delete(ctx, file.Hash); len(w.deleted) > 0 && (errors.Is(err, client.ErrDeletePending) || errors.Is(err, client.ErrUnavailable)) {
		w.pending = append(w.pending, file)
		return nil
	} else if err != nil {
		return fmt.Errorf("delete %s: %w", file.Hash, err)
	}
	w.deleted = append(w.deleted, file)
	return w.checkFile(ctx, file.Hash, nil)
}

// runNameRound creates, overwrites or deletes one of a few keys, and reads it before and after.
func (w *upgradeWorker) runNameRound(ctx context.Context) error {
	name := client.Name{Bucket: upgradeBucket, Key: fmt.Sprint(w.keyPrefix, rand.N(12))}
	err := w.checkObject(ctx, name.Key)
	switch {
	case err != nil:
		return err
	case w.roundCount.Load()%4 == 3:
		delete(w.objects, name.Key)
		err = w.archive.DeleteObject(ctx, name)
	default:
		content := clustertest.MakeContent(5000)
		w.objects[name.Key] = content
		_, err = w.archive.PutObject(ctx, name, bytes.NewReader(content), int64(len(content)), client.PutOptions{Overwrite: true})
	}
	if err != nil {
		return fmt.Errorf("change %v: %w", name, err)
	}
	return w.checkObject(ctx, name.Key)
}

func (w *upgradeWorker) checkFile(ctx context.Context, hash string, expected []byte) error {
	var body bytes.Buffer
	_, err := w.archive.Get(ctx, hash, &body)
	return compareRead(hash, body.Bytes(), expected, err)
}

func (w *upgradeWorker) checkObject(ctx context.Context, key string) error {
	var body bytes.Buffer
	_, err := w.archive.GetObject(ctx, client.Name{Bucket: upgradeBucket, Key: key}, &body)
	return compareRead(key, body.Bytes(), w.objects[key], err)
}

// compareRead expects client.ErrNotFound if expected is nil.
func compareRead(label string, actual, expected []byte, readErr error) error {
	if expected == nil && errors.Is(readErr, client.ErrNotFound) || expected != nil && readErr == nil && bytes.Equal(actual, expected) {
		return nil
	}
	return errors.Join(fmt.Errorf("the read of %s returned %d bytes, %.8x; expected %d, %.8x", label, len(actual), actual, len(expected), expected), readErr)
}

// checkFinalState compares every file, name and disk with the stopped workers' records.
func (l *upgradeLoad) checkFinalState() {
	ctx := l.T.Context()
	for index, worker := range l.workers {
		l.T.Logf("worker %d: %d rounds, the longest of %v", index, worker.roundCount.Load(), worker.longestRound)
		for _, file := range worker.live {
			l.Require(worker.checkFile(ctx, file.Hash, file.Content))
			if !mustSucceed(worker.archive.Confirm(ctx, file.Hash))(l.T) {
				l.T.Errorf("the copies of %s are not confirmed", file.Hash)
			}
		}
		for _, file := range worker.pending {
			if err := worker.archive.Delete(ctx, file.Hash); !errors.Is(err, client.ErrNotFound) {
				l.Require(err)
			}
		}
		worker.deleted = append(worker.deleted, worker.pending...)
		for _, file := range worker.deleted {
			l.Require(worker.checkFile(ctx, file.Hash, nil))
		}
		objectCount := 0
		for object, err := range worker.archive.ListObjects(ctx, client.Name{Bucket: upgradeBucket, Key: worker.keyPrefix}) {
			l.Require(err)
			l.Require(worker.checkObject(ctx, object.Key))
			objectCount++
		}
		if objectCount != len(worker.objects) {
			l.T.Errorf("%d keys are under %s; expected %d", objectCount, worker.keyPrefix, len(worker.objects))
		}
	}
	l.WaitUntil(l.checkDiskCopies)
	l.T.Logf("responses by status code: %v", l.responses.counts)
	if count := l.responses.counts[http.StatusInternalServerError]; count > 0 {
		l.T.Errorf("%d responses were internal errors", count)
	}
}

func (l *upgradeLoad) checkDiskCopies() error {
	copyCounts := map[string]int{}
	for _, name := range l.ListNodes(localcluster.RolePeer) {
		for _, status := range mustSucceed(peer.Inspect(l.GetNode(name).DataDirectory))(l.T) {
			if status.Intact {
				copyCounts[fmt.Sprint(status.FileID)]++
			}
		}
	}
	for _, worker := range l.workers {
		for _, file := range worker.live {
			if count, limit := copyCounts[file.FileID], l.Client().GetDirectory().Settings.GetCopyLimit(); count < wire.AcknowledgementGroups || count > limit {
				return fmt.Errorf("file %s has %d copies; expected %d to %d", file.Hash, count, wire.AcknowledgementGroups, limit)
			}
		}
		for _, file := range worker.deleted {
			if count := copyCounts[file.FileID]; count > 0 {
				return fmt.Errorf("the deleted file %s has %d copies", file.Hash, count)
			}
		}
	}
	return nil
}
