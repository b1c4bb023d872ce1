//go:build unix

package catalogcalls

import (
	"fmt"
	"net/http"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/httpfetch"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

var backgroundPattern = regexp.MustCompile(`holdfast_background_seconds_total\{kind="(\w+)"\} (\S+)`)

func TestEveryKindOfBulkWorkRunsInBackground(t *testing.T) {
	c := clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target = localcluster.GeneratePeers(3), 3
	})
	sendRequest(c, 0, http.MethodPut, "/v1/buckets/photos", nil)
	sendRequest(c, 0, http.MethodPut, "/v1/buckets/photos/objects/a", clustertest.MakeContent(100))
	sendRequest(c, 0, http.MethodGet, "/v1/changes", nil)
	sendRequest(c, 0, http.MethodGet, "/metrics", nil)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "fsck")
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "backup", filepath.Join(t.TempDir(), "backup"))
	c.WaitUntil(func() error {
		metrics, err := httpfetch.FetchBody(t.Context(), "http://"+c.GetNodeFlag("coordinator-0", "--metrics-address")+"/metrics")
		c.Require(err)
		matches := backgroundPattern.FindAllStringSubmatch(string(metrics), -1)
		for _, match := range matches {
			if match[2] == "0" {
				return fmt.Errorf("no work of kind %s has run in the background", match[1])
			}
		}
		if len(matches) != 7 {
			return fmt.Errorf("the metrics have %d kinds; expected 7", len(matches))
		}
		return nil
	})
}
