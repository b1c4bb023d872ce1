package controlplane

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/syncutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/protocol/wire"
)

const (
	bucket = "control-plane"
	// listedKeyCount fills one page of a listing.
	listedKeyCount = 1000
	// Each gateway reads one name of each shard in this time, which keeps all of its name leases in use.
	readCycleDuration = 5 * time.Second
)

// workload has a client of each gateway, and the files that the phases read and delete.
type workload struct {
	options  Options
	gateways []*client.Client
	// cachedNames has one name of each shard.
	cachedNames []client.Name
	// hashes has the files without a name. As many names have a file each.
	hashes []string
}

func newWorkload(manifest localcluster.Manifest, options Options) (*workload, error) {
	w := &workload{
		options: options, cachedNames: make([]client.Name, options.ShardCount),
		hashes: make([]string, int(math.Ceil(options.DeletesPerSecond*options.PhaseDuration.Seconds()/2))),
	}
	for index, missingCount := 0, len(w.cachedNames); missingCount > 0; index++ {
		name := makeName("cached", index)
		if entry := &w.cachedNames[wire.GetNameShard(name.Bucket, name.Key, options.ShardCount)]; entry.Key == "" {
			*entry, missingCount = name, missingCount-1
		}
	}
	for _, url := range manifest.Gateways {
		gateway, err := client.New(client.Options{Gateways: []string{url}, Token: manifest.Token})
		if err != nil {
			w.close()
			return nil, err
		}
		w.gateways = append(w.gateways, gateway)
	}
	return w, nil
}

func (w *workload) close() {
	for _, gateway := range w.gateways {
		gateway.Close()
	}
}

func makeName(prefix string, index int) client.Name {
	return client.Name{Bucket: bucket, Key: fmt.Sprintf("%s/%07d", prefix, index)}
}

func (w *workload) chooseGateway() *client.Client { return w.gateways[rand.IntN(len(w.gateways))] }

func (w *workload) putObject(ctx context.Context, name client.Name, content string) error {
	_, err := w.chooseGateway().PutObject(ctx, name, strings.NewReader(content), int64(len(content)), client.PutOptions{})
	return err
}

func (w *workload) uploadFiles(ctx context.Context) error {
	if err := w.gateways[0].CreateBucket(ctx, bucket); err != nil {
		return err
	}
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(maxConcurrentCalls)
	names := append([]client.Name(nil), w.cachedNames...)
	for index := range listedKeyCount {
		names = append(names, makeName("listed", index))
	}
	for index := range w.hashes {
		names = append(names, makeName("deleted", index))
		uploads.Go(func() error {
			result, err := w.chooseGateway().PutBytes(ctx, fmt.Append(nil, "unnamed ", index))
			w.hashes[index] = result.SHA256
			return err
		})
	}
	for _, name := range names {
		uploads.Go(func() error { return w.putObject(ctx, name, name.Key) })
	}
	return uploads.Wait()
}

// startCachedReads has every gateway read cachedNames in turn. It returns after the first cycle.
func (w *workload) startCachedReads(ctx context.Context) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var readers sync.WaitGroup
	interval := readCycleDuration / time.Duration(len(w.cachedNames))
	for _, gateway := range w.gateways {
		readers.Go(func() {
			for index, delay := rand.IntN(len(w.cachedNames)), rand.N(interval); syncutil.Sleep(ctx, delay); index, delay = index+1, interval {
				// A gateway whose reads fail has no lease either, which the count of lapses shows.
				_, _ = gateway.StatObject(ctx, w.cachedNames[index%len(w.cachedNames)])
			}
		})
	}
	syncutil.Sleep(ctx, readCycleDuration)
	return func() { cancel(); readers.Wait() }
}

// verifyAbsence takes the error of a read that follows an acknowledged delete.
func verifyAbsence(subject any, err error) error {
	switch {
	case err == nil:
		return fmt.Errorf("%w: %v was served after its delete", errWrongAnswer, subject)
	case errors.Is(err, client.ErrNotFound):
		return nil
	}
	return err
}

// runChanges deletes at the rate of the options, half by hash and half by name. One gateway has just read each file or name. Once a
// second it also changes the metadata of a name that every gateway has cached.
func (w *workload) runChanges(ctx context.Context, requests *recorder) {
	var changes sync.WaitGroup
	defer changes.Wait()
	changes.Go(func() { w.updateCachedNames(ctx, requests) })
	startTime := time.Now()
	for number := range 2 * len(w.hashes) {
		reader, hash, name := w.chooseGateway(), w.hashes[number/2], makeName("deleted", number/2)
		kind, subject := "delete by hash", any(hash)
		read := func() error { _, err := reader.Stat(ctx, hash); return err }
		remove := func() error { return w.chooseGateway().Delete(ctx, hash) }
		if number%2 == 1 {
			kind, subject = "delete by name", name
			read = func() error { _, err := reader.StatObject(ctx, name); return err }
			remove = func() error { return w.chooseGateway().DeleteObject(ctx, name) }
		}
		changes.Go(func() {
			readErr := read()
			requests.timeRequest(kind, remove, func() error { return errors.Join(readErr, verifyAbsence(subject, read())) })
		})
		if !syncutil.Sleep(ctx, time.Until(startTime.Add(time.Duration(float64(number+1)/w.options.DeletesPerSecond*float64(time.Second))))) {
			return
		}
	}
}

// updateCachedNames uploads no bytes, which would count as the peers' traffic.
func (w *workload) updateCachedNames(ctx context.Context, requests *recorder) {
	for index, endTime := 0, time.Now().Add(w.options.PhaseDuration-time.Second); time.Now().Before(endTime) && syncutil.Sleep(ctx, time.Second); index++ {
		name := w.cachedNames[index%len(w.cachedNames)]
		w.updateName(ctx, requests, "change of a name that all cache", name, fmt.Sprint("application/x-version-", index))
	}
}

// updateName times a read of name and the change of its content type.
func (w *workload) updateName(ctx context.Context, requests *recorder, kind string, name client.Name, contentType string) {
	requests.timeRequest(kind, func() error {
		object, err := w.chooseGateway().StatObject(ctx, name)
		if object.ContentType = contentType; err == nil {
			_, err = w.chooseGateway().UpdateObject(ctx, object)
		}
		return err
	}, func() error {
		current, err := w.chooseGateway().StatObject(ctx, name)
		if err == nil && current.ContentType != contentType {
			err = fmt.Errorf("%w: %v has the content type %q; expected %q", errWrongAnswer, name, current.ContentType, contentType)
		}
		return err
	})
}

// useEveryShard lists a page, and at the same time changes a cached name in each shard.
func (w *workload) useEveryShard(ctx context.Context, requests *recorder) {
	var changes sync.WaitGroup
	defer changes.Wait()
	for _, name := range w.cachedNames {
		changes.Go(func() {
			w.updateName(ctx, requests, "change of a name in each shard", name, "application/x-after-failover")
		})
	}
	w.listPage(ctx, requests)
}

// runListings lists one full page after another, through one gateway.
func (w *workload) runListings(ctx context.Context, requests *recorder) {
	for endTime := time.Now().Add(w.options.PhaseDuration); time.Now().Before(endTime) && ctx.Err() == nil; {
		w.listPage(ctx, requests)
	}
}

func (w *workload) listPage(ctx context.Context, requests *recorder) {
	var page client.Page
	requests.timeRequest("page of 1,000 keys", func() (err error) {
		page, err = w.gateways[0].ListPage(ctx, bucket, client.ListOptions{Prefix: "listed/"})
		return err
	}, func() error {
		if len(page.Objects) != listedKeyCount {
			return fmt.Errorf("%w: a page has %d keys; expected %d", errWrongAnswer, len(page.Objects), listedKeyCount)
		}
		return nil
	})
}
