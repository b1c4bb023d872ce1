//go:build unix

package dashboardpage

import (
	"encoding/json"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/cli/cliutil"
	"github.com/selwyn-commons/holdfast/internal/cli/localcluster"
)

func TestPageShowsVersionsAndWhenAPeerWasLastSeen(t *testing.T) {
	p := startPage(t, 1)
	var build struct{ Version string }
	p.Require(json.Unmarshal(p.RequireCommand(cliutil.ExitSuccess, "version", "--json"), &build))
	p.signIn("", p.Manifest().Token)
	p.waitForPanel("versions", build.Version+"\t3")
	p.waitForPanel("uptime", "of the observed time")
	p.Require(p.KillNode(p.ListNodes(localcluster.RolePeer)[0]))
	p.waitForPanel("peers", " UTC\t"+build.Version)
}
