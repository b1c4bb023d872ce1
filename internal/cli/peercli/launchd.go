package peercli

import (
	"fmt"
	"html"
	"path"
	"strings"

	"github.com/selwyn-commons/holdfast/internal/peer"
)

// launchdTemplate replaces the service library's, whose unconditional KeepAlive restarts a peer that has left.
// With PathState, launchd keeps the peer running only while its identity file exists.
const launchdTemplate = `<?xml version="1.0" encoding="UTF-8"?>
<!DOCTYPE plist PUBLIC "-//Apple//DTD PLIST 1.0//EN" "http://www.apple.com/DTDs/PropertyList-1.0.dtd">
<plist version="1.0">
<dict>
	<key>Label</key><string>{{Name | html}}</string>
	<key>ProgramArguments</key>
	<array><string>{{Path | html}}</string>{{range Arguments}}<string>{{. | html}}</string>{{end}}</array>
	<key>RunAtLoad</key><true/>
	<key>KeepAlive</key>
	<dict><key>PathState</key><dict><key>%s</key><true/></dict></dict>
	{{if StandardErrorPath}}<key>StandardErrorPath</key><string>{{StandardErrorPath | html}}</string>{{end}}
</dict>
</plist>
`

// formatLaunchdTemplate returns the service library's template for the peer in directory.
func formatLaunchdTemplate(directory string) string {
	identityPath := html.EscapeString(path.Join(directory, peer.IdentityFileName))
	return fmt.Sprintf(launchdTemplate, strings.ReplaceAll(identityPath, "{", "&#123;")) // Two braces would start an action.
}
