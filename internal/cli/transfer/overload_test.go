package transfer

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

// overloadedGateway serves one upload at a time, and none before recoveryTime.
type overloadedGateway struct {
	recoveryTime time.Time
	uploadMutex  sync.Mutex
	// keysByPath has the first idempotency key of each object.
	keysByPath sync.Map
	t          *testing.T
}

func (g *overloadedGateway) RoundTrip(request *http.Request) (*http.Response, error) {
	_, _ = io.Copy(io.Discard, request.Body)
	key := fmt.Sprint(map[string][]string(request.Header)["idempotency-key"])
	if firstKey, _ := g.keysByPath.LoadOrStore(request.URL.Path, key); firstKey != key || key == "[]" {
		g.t.Errorf("%s has the idempotency keys %s and %s; expected one", request.URL.Path, firstKey, key)
	}
	recorder := httptest.NewRecorder()
	if time.Now().After(g.recoveryTime) && g.uploadMutex.TryLock() {
		time.Sleep(200 * time.Millisecond)
		g.uploadMutex.Unlock()
		fmt.Fprint(recorder, "{}")
	} else {
		recorder.Header().Set("Retry-After", "1")
		http.Error(recorder, `{"code":"overloaded","message":"saturated"}`, http.StatusServiceUnavailable)
	}
	return recorder.Result(), nil
}

func planOverloadedUploads(t *testing.T, fileCount int, outageTime time.Duration) (*Batch, []Task) {
	gateway := &overloadedGateway{recoveryTime: time.Now().Add(outageTime), t: t}
	archive, err := client.New(client.Options{Gateways: []string{"http://gateway.invalid"}, HTTPClient: &http.Client{Transport: gateway}})
	require(t, err)
	t.Cleanup(archive.Close)
	batch, tasks := NewBatch(archive, Options{Log: io.Discard, IsQuiet: true}), make([]Task, fileCount)
	for index := range tasks {
		tasks[index].Run = func(ctx context.Context, _ func(int64)) (bool, error) {
			name := client.Name{Bucket: "family", Key: fmt.Sprint(index)}
			_, isUnchanged, err := batch.uploadContent(ctx, name, client.Object{}, strings.NewReader("photo"), 5, client.PutOptions{})
			return isUnchanged, err
		}
	}
	return batch, tasks
}

func TestOverloadedUploadsSlowDownAndFinish(t *testing.T) {
	const fileCount = 2 * DefaultParallelism
	synctest.Test(t, func(t *testing.T) {
		batch, tasks := planOverloadedUploads(t, fileCount, overloadTimeout/2)
		if summary, err := batch.Run(t.Context(), NewPlan(tasks...)); err != nil || summary.DoneCount != fileCount {
			t.Errorf("%d of %d files were stored: %v", summary.DoneCount, fileCount, err)
		}
		batch, tasks = planOverloadedUploads(t, 1, overloadTimeout/2)
		if _, err := batch.RunOne(t.Context(), tasks[0]); err != nil {
			t.Errorf("a single upload failed: %v", err)
		}
	})
}

func TestPermanentOverloadStopsUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batch, tasks := planOverloadedUploads(t, 1000, time.Hour)
		startTime := time.Now()
		if _, err := batch.Run(t.Context(), NewPlan(tasks...)); cliutil.GetExitCode(err) != cliutil.ExitUnavailable || time.Since(startTime) > 3*overloadTimeout {
			t.Errorf("the batch ended after %v with %v; expected an outage within %v", time.Since(startTime), err, 3*overloadTimeout)
		}
	})
}

func TestOverloadedDryRunDoesNotDeadlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		batch, tasks := planOverloadedUploads(t, 2, overloadTimeout/2)
		batch.options.IsDryRun, batch.OnPlanned = true, func(string) {}
		tasks[0].Run = func(ctx context.Context, _ func(int64)) (bool, error) {
			_, err := batch.archive.PutObject(ctx, client.Name{Bucket: "family", Key: "a"}, strings.NewReader("photo"), 5, client.PutOptions{})
			return false, err
		}
		tasks[1].Run = func(context.Context, func(int64)) (bool, error) { return true, nil }
		_, err := batch.Run(t.Context(), NewPlan(tasks...))
		require(t, err)
	})
}
