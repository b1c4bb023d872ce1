//go:build unix

package desktop

import (
	"encoding/xml"
	"slices"
	"strings"
	"testing"
)

func TestLoginItemsKeepThePathAsText(t *testing.T) {
	const path = `/home/a "b" & <c> $d 100%\holdfast`
	var agent struct {
		Arguments []string `xml:"dict>array>string"`
	}
	if err := xml.Unmarshal([]byte(formatLaunchAgent(path)), &agent); err != nil || !slices.Equal(agent.Arguments, append([]string{path}, loginArguments...)) {
		t.Errorf("the launch agent has the arguments %q, %v", agent.Arguments, err)
	}
	if entry := formatAutostartEntry(path); !strings.Contains(entry, `Exec="/home/a \\"b\\" & <c> \\$d 100%%\\\\holdfast" peer page --no-browser`+"\n") {
		t.Errorf("the autostart entry is %s", entry)
	}
}
