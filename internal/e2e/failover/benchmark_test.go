//go:build unix

package failover

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

var (
	outageExecutable = flag.String("outage-executable", "", "holdfast program of BenchmarkCatalogOutage; the default is this build")
	outagePeerCount  = flag.Int("outage-peers", 2000, "peers of BenchmarkCatalogOutage")
)

const (
	outageFileCount, outageFileBytes = 10_000, 20_000
	outageReadsPerSecond             = 300
	// One read in absentReadInterval is followed by one of a hash that does not exist.
	absentReadInterval = 100
)

// outageCluster is started by the command, so that it can run any release.
type outageCluster struct {
	localcluster.Manifest
	b      *testing.B
	client *http.Client
	files  [][]byte
}

func startOutageCluster(b *testing.B) *outageCluster {
	c, directory := &outageCluster{b: b, client: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4096}}}, b.TempDir()
	launcher := exec.Command(cmp.Or(*outageExecutable, clustertest.Executable), "cluster", "up", "--directory", directory, fmt.Sprint("--peers=", *outagePeerCount), //nolint:noctx // The cleanup stops it.
		"--gateways=4", "--coordinators=3", "--shards=4", "--heartbeat-interval=5s", "--gateway-cache-bytes=0")
	testutil.RequireNoError(b, launcher.Start())
	b.Cleanup(func() { _, _ = launcher.Process.Signal(syscall.SIGTERM), launcher.Wait() })
	testutil.RequireNoError(b, clustertest.Poll(5*time.Minute, func() error {
		encoded, _ := os.ReadFile(filepath.Join(directory, "cluster.json")) // An absent file fails to decode.
		return json.Unmarshal(encoded, &c.Manifest)
	}))
	var uploads errgroup.Group
	uploads.SetLimit(256)
	for index := range outageFileCount {
		content := clustertest.MakeContent(outageFileBytes)
		c.files = append(c.files, content)
		uploads.Go(func() error {
			return clustertest.Poll(time.Minute, func() error {
				_, err := sendRequest(b.Context(), c.client, "PUT", c.Gateways[index%len(c.Gateways)]+"/v1/files", c.Token, content)
				return err
			})
		})
	}
	testutil.RequireNoError(b, uploads.Wait())
	return c
}

// countPeerCalls returns the gateways' fetches, plus one call to each peer for each search.
func (c *outageCluster) countPeerCalls() (count float64) {
	for _, url := range c.Gateways {
		page, err := sendRequest(c.b.Context(), c.client, "GET", url+"/metrics", c.Token, nil)
		testutil.RequireNoError(c.b, err)
		for _, match := range regexp.MustCompile(`(?m)^holdfast_gateway_(locate_rounds_total|peer_fetches_total\S+) (\S+)$`).FindAllSubmatch(page, -1) {
			value, err := strconv.ParseFloat(string(match[2]), 64)
			if testutil.RequireNoError(c.b, err); bytes.HasPrefix(match[1], []byte("locate")) {
				value *= float64(*outagePeerCount)
			}
			count += value
		}
	}
	return count
}

// measurePhase reads uniformly chosen files in an open loop, and checks every body.
func (c *outageCluster) measurePhase(name string, duration time.Duration) {
	const deadline = time.Second + outageFileBytes*2*time.Microsecond
	latencies, callCount, startTime := make([]time.Duration, int(duration.Seconds())*outageReadsPerSecond), c.countPeerCalls(), time.Now()
	readContent := func(content []byte) ([]byte, error) {
		return sendRequest(c.b.Context(), c.client, "GET", fmt.Sprintf("%s/v1/files/%x", c.Gateways[rand.IntN(len(c.Gateways))], sha256.Sum256(content)), c.Token, nil)
	}
	var missCount atomic.Int64
	var reads sync.WaitGroup
	for index := range latencies {
		dueTime := startTime.Add(time.Duration(index) * time.Second / outageReadsPerSecond)
		time.Sleep(time.Until(dueTime))
		reads.Go(func() {
			content := c.files[rand.IntN(len(c.files))]
			body, err := readContent(content)
			if latencies[index] = time.Since(dueTime); err != nil || latencies[index] > deadline {
				missCount.Add(1)
			}
			if err == nil && !bytes.Equal(body, content) {
				c.b.Errorf("a read returned %d wrong bytes", len(body))
			}
			if index%absentReadInterval == 0 {
				if _, err := readContent(clustertest.MakeContent(16)); err == nil {
					c.b.Error("a read of an absent file succeeded")
				}
			}
		})
	}
	reads.Wait()
	slices.Sort(latencies)
	c.b.ReportMetric(float64(missCount.Load()), name+"-misses")
	c.b.ReportMetric(float64(latencies[len(latencies)/2].Milliseconds()), name+"-p50-ms")
	c.b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), name+"-p99-ms")
	c.b.ReportMetric((c.countPeerCalls()-callCount)/float64(len(latencies)), name+"-calls/read")
}

// BenchmarkCatalogOutage measures 3,000 uncached reads by hash, and 9,000 from the moment at which every coordinator is paused.
func BenchmarkCatalogOutage(b *testing.B) {
	c := startOutageCluster(b)
	c.measurePhase("before", 10*time.Second)
	for _, node := range c.Nodes {
		if node.Role == localcluster.RoleCoordinator {
			testutil.RequireNoError(b, syscall.Kill(node.PID, syscall.SIGSTOP))
		}
	}
	c.measurePhase("outage", 30*time.Second)
}
