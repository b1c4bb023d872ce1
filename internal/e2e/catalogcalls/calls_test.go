//go:build unix

package catalogcalls

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/selwyn-commons/holdfast/internal/base/httpfetch"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

const shardCount, gatewayCount = 84, 4

func TestMain(m *testing.M) { clustertest.Main(m) }

var callsPattern = regexp.MustCompile(`holdfast_coordinator_calls_total\{method="(\w+)"\} (\S+)`)

// callCounts has a number of calls for each method.
type callCounts map[string]float64

func readCallCounts(c *clustertest.Cluster) callCounts {
	metrics, err := httpfetch.FetchBody(c.T.Context(), "http://"+c.GetNodeFlag("coordinator-0", "--metrics-address")+"/metrics")
	c.Require(err)
	counts := callCounts{}
	for _, match := range callsPattern.FindAllStringSubmatch(string(metrics), -1) {
		counts[match[1]], err = strconv.ParseFloat(match[2], 64)
		c.Require(err)
	}
	return counts
}

// measureCalls returns the calls while run runs, and a duration that includes them.
func measureCalls(c *clustertest.Cluster, run func()) (callCounts, time.Duration) {
	startTime, before := time.Now(), readCallCounts(c)
	run()
	counts := readCallCounts(c)
	for method, count := range before {
		counts[method] -= count
	}
	maps.DeleteFunc(counts, func(_ string, count float64) bool { return count == 0 })
	return counts, time.Since(startTime)
}

// periodicMethods are those that servers call by the time, whatever clients do.
var periodicMethods = []string{"RenewFileLeases", "RenewNameLeases", "ListChangedVolumes", "ListVolumeFiles", "ListDeadCopies", "WatchDirectory", "LogAnnounce"}

func (c callCounts) sumCalls(excludedMethods ...string) (total float64) {
	for method, count := range c {
		if !slices.Contains(excludedMethods, method) {
			total += count
		}
	}
	return total
}

// sendRequest requires success at a gateway that index selects. Its retries have one idempotency key.
func sendRequest(c *clustertest.Cluster, index int, method, path string, body []byte, headers ...string) []byte {
	c.T.Helper()
	if method != http.MethodGet {
		headers = append(headers, "Idempotency-Key", rand.Text())
	}
	response := c.WaitForAnswer(index%gatewayCount, method, path, body, headers...)
	if response.StatusCode/100 != 2 {
		c.T.Fatalf("%s %s has status %d: %s", method, path, response.StatusCode, response.Body)
	}
	return response.Body
}

func TestCallsPerOperationAndIdleSecondAreBounded(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.GatewayCount, options.Peers, options.GatewayCacheBytes = gatewayCount, localcluster.GeneratePeers(4), 0
		options.Settings.ShardCount, options.Settings.Target = shardCount, 3
	})
	for _, path := range []string{"open", "limited", "open/settings?public_read=true&max_age_s=60"} {
		sendRequest(c, 0, http.MethodPut, "/v1/buckets/"+path, nil)
	}
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "settings", "quota", "--bucket", "limited", "1GB")
	checkOperations(c)
	checkScrapes(c)
	checkIdleCalls(c)
	// One of them loads the status for the others.
	for index, name := range c.ListNodes(localcluster.RoleGateway) {
		c.ApplyToNodes(c.PauseNode, name)
		sendRequest(c, index+1, http.MethodGet, "/v1/status", nil)
		c.ApplyToNodes(c.ResumeNode, name)
	}
}

func checkOperations(c *clustertest.Cluster) {
	const requestCount = 40
	for _, operation := range []struct {
		name, method string
		// path has the request's number in place of each #.
		path     string
		maxCalls float64
	}{
		{"upload", http.MethodPut, "open/objects/#", 10},
		// This includes each gateway's first reading of all shards, and one round of credits.
		{"first uploads under a quota", http.MethodPut, "limited/objects/first#", 10 + 2*(gatewayCount+2)*shardCount/requestCount},
		{"upload under a quota", http.MethodPut, "limited/objects/#", 10},
		{"anonymous read", http.MethodGet, "open/objects/#", 10},
		{"move", http.MethodPut, "open/objects/moved#?move_from=open/#", 30},
		{"move under a quota", http.MethodPut, "limited/objects/moved#?move_from=limited/#", 30},
		{"listing", http.MethodGet, "open", shardCount + 10},
		{"delete", http.MethodDelete, "open/objects/moved#", 10},
		// Any shard may have a pending move to the name.
		{"purge", http.MethodDelete, "limited/objects/moved#?purge=true", shardCount + 20},
	} {
		counts, _ := measureCalls(c, func() {
			for index := range requestCount {
				var body []byte
				var headers []string
				if strings.Contains(operation.name, "upload") {
					body = clustertest.MakeContent(100)
				} else if strings.HasPrefix(operation.name, "anonymous") {
					headers = []string{"Authorization", ""}
				}
				sendRequest(c, index, operation.method, "/v1/buckets/"+strings.ReplaceAll(operation.path, "#", strconv.Itoa(index)), body, headers...)
			}
		})
		mean := counts.sumCalls(periodicMethods...) / requestCount
		if c.T.Logf("%s: %.1f calls", operation.name, mean); mean > operation.maxCalls || mean == 0 {
			c.T.Errorf("%s: each request makes %.1f calls; expected 1 to %v. The totals are %v", operation.name, mean, operation.maxCalls, counts)
		}
	}
}

// checkScrapes waits for scrapes in which no gateway is so slow that the others ask the shards themselves.
func checkScrapes(c *clustertest.Cluster) {
	const scrapeCount, maxRoundCount = 4 * gatewayCount, 2
	c.WaitUntil(func() error {
		var scrapes errgroup.Group
		counts, _ := measureCalls(c, func() {
			for index := range scrapeCount {
				scrapes.Go(func() error {
					response, err := c.SendRequest(index%gatewayCount, http.MethodGet, "/metrics", nil)
					for _, line := range []string{"holdfast_cluster_files 80", "holdfast_cluster_files_at_risk 0"} {
						if err == nil && !bytes.Contains(response.Body, []byte(line)) {
							err = fmt.Errorf("a scrape lacks %q", line)
						}
					}
					return err
				})
			}
			_ = scrapes.Wait()
		})
		if counts["GetShardStatus"] > maxRoundCount*shardCount || counts["GetShardUsage"] != shardCount || counts["GetPeerUsage"] != 1 {
			return fmt.Errorf("%d scrapes made the calls %v; expected at most %d for each shard's status, and one for its usage", scrapeCount, counts, maxRoundCount)
		}
		c.T.Logf("%d scrapes: %v", scrapeCount, counts)
		return scrapes.Wait()
	})
}

// checkIdleCalls waits for a period without the sweeps and the samples that each shard gets every few minutes.
func checkIdleCalls(c *clustertest.Cluster) {
	// Three gateways poll each shard's location index twice a second. No other call may depend on the number of shards.
	const indexRate, maxGatewayRate = 3 * 2 * shardCount, 12
	c.WaitUntil(func() error {
		counts, duration := measureCalls(c, func() { time.Sleep(2 * time.Second) })
		rate := counts.sumCalls("ListChangedVolumes") / duration.Seconds()
		if rate > maxGatewayRate*gatewayCount || counts["ListChangedVolumes"] > indexRate*(duration.Seconds()+1) {
			return fmt.Errorf("an idle cluster made the calls %v in %v", counts, duration)
		}
		c.T.Logf("idle for %v: %v", duration, counts)
		return nil
	})
}
