//go:build unix

package credentials

import (
	"net/http"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
	"github.com/selwyn-commons/holdfast/internal/e2e/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m, TestConcurrentWritesFillQuotaExactly) }

// testCluster has the buckets "gifts" and "staff". Its methods take names as BUCKET/KEY.
type testCluster struct{ *clustertest.Cluster }

func startCluster(t *testing.T, gatewayCount int) testCluster {
	c := testCluster{clustertest.Start(t, func(options *localcluster.Options) {
		options.Peers, options.Settings.Target, options.GatewayCount = localcluster.GeneratePeers(4), 4, gatewayCount
	})}
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/gifts", nil)
	c.RequireStatus(http.StatusCreated, http.MethodPut, "/v1/buckets/staff", nil)
	return c
}

type credential struct {
	Token     string `json:"token"`
	AccessKey string `json:"access_key"`
	SecretKey string `json:"secret_key"`
}

func (c testCluster) createCredential(flags ...string) (created credential) {
	c.T.Helper()
	c.RequireOperatorCommand(cliutil.ExitSuccess, &created, append([]string{"credentials", "create", "test"}, flags...)...)
	return created
}

func makeObjectPath(name string) string {
	return "/v1/buckets/" + strings.Replace(name, "/", "/objects/", 1)
}

func (c testCluster) putObject(name string, content []byte) {
	c.T.Helper()
	c.RequireStatus(http.StatusOK, http.MethodPut, makeObjectPath(name), content)
}
