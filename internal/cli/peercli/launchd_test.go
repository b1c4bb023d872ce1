package peercli

import (
	"encoding/xml"
	"strings"
	"testing"
)

func TestLaunchdKeepsPeerAliveOnlyWithItsIdentity(t *testing.T) {
	const directory = "/Volumes/<A & B> {{disk}}"
	var plist struct {
		Condition string `xml:"dict>dict>key"`
		Path      string `xml:"dict>dict>dict>key"`
	}
	text := formatLaunchdTemplate(directory)
	err := xml.Unmarshal([]byte(text), &plist)
	if err != nil || plist.Condition != "PathState" || plist.Path != directory+"/identity.json" || strings.Contains(text, "{{disk") {
		t.Fatalf("the template has %+v, %v; expected the escaped identity file as PathState:\n%s", plist, err, text)
	}
}
