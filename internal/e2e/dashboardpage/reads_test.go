//go:build unix

package dashboardpage

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

const objectPath = "/v1/buckets/album/objects/photo"

// startReads sends four reads to a gateway: of the object and its metadata in the HTTP API, by S3, and by a link.
func (p testPage) startReads(reads *sync.WaitGroup, gatewayIndex, expectedStatus int) {
	p.T.Helper()
	link, err := s3.NewPresignClient(p.NewS3Client(gatewayIndex)).PresignGetObject(p.T.Context(), &s3.GetObjectInput{Bucket: new("album"), Key: new("photo")})
	p.Require(err)
	gatewayURL := p.Manifest().Gateways[gatewayIndex]
	s3URL, _, _ := strings.Cut(link.URL, "?")
	for _, url := range []string{gatewayURL + objectPath, gatewayURL + "/v1/buckets/album/metadata/photo", s3URL, link.URL} {
		request, err := http.NewRequestWithContext(p.T.Context(), http.MethodGet, url, nil)
		if p.Require(err); url == s3URL {
			p.SignS3Request(request)
		} else if url != link.URL {
			request.Header.Set("Authorization", "Bearer "+p.Manifest().Token)
		}
		reads.Go(func() {
			if response, err := http.DefaultClient.Do(request); err != nil {
				p.T.Error(err)
			} else if _ = response.Body.Close(); response.StatusCode != expectedStatus {
				p.T.Errorf("%s has status %d; expected %d", url, response.StatusCode, expectedStatus)
			}
		})
	}
}

// waitForMetric waits until a gateway's series that match a pattern have the expected sum.
func (p testPage) waitForMetric(gatewayIndex int, pattern string, expected int) {
	p.T.Helper()
	series := regexp.MustCompile(`(?m)^holdfast_gateway_` + pattern + `\S* (\d+)$`)
	p.WaitUntil(func() error {
		sum := 0
		for _, match := range series.FindAllSubmatch(p.WaitForAnswer(gatewayIndex, http.MethodGet, "/metrics", nil).Body, -1) {
			value, err := strconv.Atoi(string(match[1]))
			p.Require(err)
			sum += value
		}
		if sum != expected {
			return fmt.Errorf("%s is %d on gateway %d; expected %d", pattern, sum, gatewayIndex, expected)
		}
		return nil
	})
}

func (p testPage) waitForStatusText(text string) {
	p.T.Helper()
	p.WaitUntil(func() error {
		if result := p.RunCommand("status", "--gateway", p.Manifest().Gateways[0]); !strings.Contains(string(result.Output), text) {
			return fmt.Errorf("status printed %q and %q; expected %q", result.Output, result.Log, text)
		}
		return nil
	})
}

func TestEveryReadCountsOnceThroughCatalogOutage(t *testing.T) {
	p := startPageWithGateways(t, 3, 2)
	coordinators, secondGateway := p.ListNodes(localcluster.RoleCoordinator)[:2], p.ListNodes(localcluster.RoleGateway)[1]
	file := p.Upload(clustertest.MakeContent(1000))
	p.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/album", nil)
	p.RequireStatus(http.StatusOK, http.MethodPut, objectPath, file.Content)
	var reads sync.WaitGroup
	p.startReads(&reads, 0, http.StatusOK)
	reads.Wait()
	p.signIn("", p.Manifest().Token)

	p.ApplyToNodes(p.KillNode, coordinators[0], coordinators[1], secondGateway)
	p.Require(p.StartNode(secondGateway))
	p.waitForMetric(0, "leased_shards", 0)
	p.WaitUntil(func() error {
		_, err := p.SendRequest(1, http.MethodGet, "/healthz", nil)
		return err
	})
	p.startReads(&reads, 0, http.StatusServiceUnavailable)
	p.startReads(&reads, 1, http.StatusServiceUnavailable)
	reads.Wait()
	proxiedFailures := 4
	p.WaitUntil(func() error {
		response, err := p.SendRequest(1, http.MethodGet, "/v1/files/"+file.Hash, nil)
		if p.Require(err); response.StatusCode != http.StatusOK {
			proxiedFailures++
			return fmt.Errorf("the proxied read by hash has status %d", response.StatusCode)
		}
		return nil
	})
	failureText := fmt.Sprintf("%d failed", 4+proxiedFailures)
	p.waitForPanel("read-tiles", failureText)
	p.waitForPanel("health", "of reads missed")

	p.ApplyToNodes(p.StartNode, coordinators...)
	p.waitForStatusText(failureText)
	p.waitForMetric(0, "reads_total", 4)
	p.waitForMetric(0, `missed_reads_total\S*failed`, 4)
	p.waitForMetric(1, "reads_total", 1)
	p.waitForMetric(1, `missed_reads_total\S*failed`, proxiedFailures)

	p.Require(p.KillNode(secondGateway))
	p.waitForPanel("read-tiles", "partial: 1 gateway did not answer")
	p.waitForStatusText("partial: no answer from")
}
