//go:build unix

package desktop

import (
	"cmp"
	"errors"
	"fmt"
	"html"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"github.com/selwyn-commons/holdfast/internal/base/fsutil"
)

const (
	launchAgentLabel    = "org.selwyn-commons.holdfast"
	launchAgentTemplate = `<?xml version="1.0" encoding="UTF-8"?>
<!DOCTYPE plist PUBLIC "-//Apple//DTD PLIST 1.0//EN" "http://www.apple.com/DTDs/PropertyList-1.0.dtd">
<plist version="1.0">
<dict>
	<key>Label</key><string>` + launchAgentLabel + `</string>
	<key>ProgramArguments</key><array><string>%s</string><string>%s</string></array>
	<key>RunAtLoad</key><true/>
	<key>AbandonProcessGroup</key><true/>
</dict>
</plist>
`
	autostartTemplate = `[Desktop Entry]
Type=Application
Name=Holdfast
Comment=Keeps copies of the archive's files
Exec="%s" %s
Terminal=false
`
)

// newDetachedAttributes lets a process outlast the terminal that started it.
func newDetachedAttributes() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setsid: true} }

func formatLaunchAgent(programPath string) string {
	return fmt.Sprintf(launchAgentTemplate, html.EscapeString(programPath), strings.Join(loginArguments, "</string><string>"))
}

// formatAutostartEntry escapes the path twice, as an argument and as a value, and doubles the sign of field codes.
func formatAutostartEntry(programPath string) string {
	escaper := strings.NewReplacer(`\`, `\\\\`, `"`, `\\"`, "`", "\\\\`", "$", `\\$`, "%", "%%", "\n", `\n`)
	return fmt.Sprintf(autostartTemplate, escaper.Replace(programPath), strings.Join(loginArguments, " "))
}

func (p Profile) describeLoginItem() (path, content string) {
	if runtime.GOOS == "darwin" {
		return filepath.Join(p.home, "Library", "LaunchAgents", launchAgentLabel+".plist"), formatLaunchAgent(p.getProgramPath())
	}
	configDirectory := cmp.Or(os.Getenv("XDG_CONFIG_HOME"), filepath.Join(p.home, ".config"))
	return filepath.Join(configDirectory, "autostart", "holdfast.desktop"), formatAutostartEntry(p.getProgramPath())
}

func (p Profile) hasLoginItem() bool {
	path, _ := p.describeLoginItem()
	_, err := os.Stat(path)
	return err == nil
}

func (p Profile) setLoginItem(isEnabled bool) error {
	path, content := p.describeLoginItem()
	if !isEnabled {
		if err := os.Remove(path); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	if err := fsutil.CreateDirectory(filepath.Dir(path)); err != nil {
		return err
	}
	return fsutil.WriteFileAtomic(path, []byte(content), 0o644)
}
