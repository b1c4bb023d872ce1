//go:build unix

package logstores

import (
	"slices"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/client"
	"github.com/selwyn-commons/holdfast/internal/base/httpfetch"
	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
)

func TestStandaloneStoreIsUsedUntilItsRemoval(t *testing.T) {
	c := startCluster(t, 1, 3)
	metricsAddress := c.SelectAddress()
	server := c.startServer("log-store", "--metrics-address", metricsAddress)
	address := server.linkAddress
	c.waitForGroups(func(group client.LogGroup) bool {
		return len(group.Copies) == 3 && findCopy(group, address).State == client.LogCopyCurrent
	})
	c.writeObjects()
	metrics, err := httpfetch.FetchBody(t.Context(), "http://"+metricsAddress+"/metrics")
	if !strings.Contains(string(metrics), "holdfast_log_store_groups 3\n") {
		t.Errorf("the store's metrics do not count 3 groups (error %v):\n%s", err, metrics)
	}
	c.RequireOperatorCommand(cliutil.ExitNotFound, nil, "log-stores", "remove", metricsAddress)
	c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "log-stores", "remove", address)
	server.kill()
	c.waitForStores(c.listLinkAddresses("gateway-0", "gateway-1", "gateway-2")...)
	c.writeObjects()
	c.requireObjects()
}

func TestGatewaysCanBeRemovedOneAfterAnother(t *testing.T) {
	c := startCluster(t, 1, 3)
	for _, name := range []string{"gateway-2", "gateway-1"} {
		c.Require(c.StopNode(name))
		c.RequireOperatorCommand(cliutil.ExitSuccess, nil, "gateways", "remove", c.listLinkAddresses(name)[0])
	}
	address := c.listLinkAddresses("gateway-0")[0]
	c.RequireOperatorCommand(cliutil.ExitConflict, nil, "log-stores", "remove", address)
	c.Require(c.KillNode("coordinator-0"))
	c.Require(c.StartNode("coordinator-0"))
	c.waitForStores(address)
	c.writeObjects()
	c.requireObjects()
}

func TestStoreWithANewAddressCountsOnce(t *testing.T) {
	c := startCluster(t, 1, 1)
	address := strings.Replace(c.listLinkAddresses("gateway-0")[0], "127.0.0.1", "localhost", 1)
	c.Require(c.StopNode("gateway-0"))
	c.StartCommand(c.NewCommand(slices.Concat(c.GetNode("gateway-0").Command[1:], []string{"--advertise-address=" + address})...))
	c.waitForStores(address)
	c.writeObjects()
	c.requireObjects()
}

func TestSharedHostsAreALimitOutsideATrial(t *testing.T) {
	c := startCluster(t, 1, 2)
	for _, argument := range []string{"off", "on"} {
		var settings struct{ Trial bool }
		c.RequireOperatorCommand(cliutil.ExitSuccess, &settings, "settings", "trial", argument)
		limits := c.waitForStores(c.listLinkAddresses("gateway-0", "gateway-1")...).Limits
		hasLimit := func(text string) bool {
			return slices.ContainsFunc(limits, func(limit string) bool { return strings.Contains(limit, text) })
		}
		if settings.Trial != (argument == "on") || hasLimit("needs every voter") == settings.Trial || !hasLimit("needs both") {
			t.Errorf("after settings trial %s, trial is %v and the limits are %q", argument, settings.Trial, limits)
		}
	}
	c.RequireOperatorCommand(cliutil.ExitUsage, nil, "settings", "trial", "maybe")
}
