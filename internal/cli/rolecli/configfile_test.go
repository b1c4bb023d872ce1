package rolecli_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/selwyn-commons/holdfast/internal/base/testutil"
	"github.com/selwyn-commons/holdfast/internal/cli"
	"github.com/selwyn-commons/holdfast/internal/cli/peercli"
	"github.com/selwyn-commons/holdfast/internal/cli/rolecli"
)

func TestConfigSetsFlagsThatCommandLineOmits(t *testing.T) {
	command := peercli.NewCommand()
	if err := command.ParseFlags([]string{"--isp=flag"}); err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "peer.toml")
	testutil.RequireNoError(t, os.WriteFile(path, []byte("\uFEFFQuota = '2GB'\r\nuplink = 1000000\r\ntime-zone = 5.5\r\nisp = 'file'\r\n"), 0o600))
	testutil.RequireNoError(t, rolecli.ApplyConfigFile(command.Flags(), path))
	for name, expected := range map[string]string{"quota": "2GB", "uplink": "1MB", "time-zone": "5.5", "isp": "flag"} {
		if actual := command.Flags().Lookup(name).Value.String(); actual != expected {
			t.Errorf("--%s is %q; expected %q", name, actual, expected)
		}
	}
}

func TestConfigFileInUTF16(t *testing.T) {
	flags := peercli.NewCommand().Flags()
	err := rolecli.ApplyConfigFile(flags, testutil.WriteUTF16File(t, "name = 'Zoë'"))
	if name := flags.Lookup("name").Value.String(); err != nil || name != "Zoë" {
		t.Errorf("--name is %q, %v; expected Zoë", name, err)
	}
}

func TestConfigErrorsNameTheCause(t *testing.T) {
	for document, expected := range map[string]string{
		"qouta = 1": `"qouta" is unknown`, "config = 'other'": "unknown", "[peer]\nquota = 1": `"peer" is unknown`, "quota = 'lots'": `size is "lots"`,
		"name = 'a'\nquota = 2GB": "line 2", "quota = [1]": "expected a string", "quota = 1000000\nQUOTA = 2000000": "repeated",
	} {
		if err := rolecli.ApplyConfig(peercli.NewCommand().Flags(), []byte(document)); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("%q returned %v; expected an error that contains %q", document, err, expected)
		}
	}
}

func TestExampleConfigsAreValid(t *testing.T) {
	for _, role := range []string{"coordinator", "gateway", "log-store", "peer"} {
		command, _, err := cli.NewRootCommand().Find([]string{role})
		if err != nil {
			t.Fatal(err)
		}
		if err := rolecli.ApplyConfigFile(command.Flags(), filepath.Join("..", "..", "..", "deploy", role+".toml")); err != nil {
			t.Errorf("%s: %v", role, err)
		}
		if err := command.PreRunE(command, nil); err != nil {
			t.Errorf("%s: %v", role, err)
		}
	}
}

func FuzzApplyConfig(f *testing.F) {
	example, err := os.ReadFile("../../../deploy/peer.toml")
	if err != nil {
		f.Fatal(err)
	}
	f.Add(example)
	f.Fuzz(func(t *testing.T, document []byte) {
		flags := peercli.NewCommand().Flags()
		_ = flags.Set("isp", "flag")
		_ = rolecli.ApplyConfig(flags, document)
		if actual := flags.Lookup("isp").Value.String(); actual != "flag" {
			t.Fatalf("the document replaced --isp with %q", actual)
		}
	})
}
