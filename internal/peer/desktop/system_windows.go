package desktop

import (
	"syscall"

	"golang.org/x/sys/windows"
	"golang.org/x/sys/windows/registry"
)

const loginValueName = "Holdfast"

const loginKeyPath = `Software\Microsoft\Windows\CurrentVersion\Run`

// newDetachedAttributes gives a process a console without a window, which the trial of an update inherits.
func newDetachedAttributes() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{CreationFlags: windows.CREATE_NO_WINDOW | windows.CREATE_NEW_PROCESS_GROUP}
}

func (p Profile) formatLoginCommand() string {
	return windows.ComposeCommandLine(append([]string{p.getProgramPath()}, loginArguments...))
}

// hasLoginItem ignores the item of another profile.
func (p Profile) hasLoginItem() bool {
	key, err := registry.OpenKey(registry.CURRENT_USER, loginKeyPath, registry.QUERY_VALUE)
	if err != nil {
		return false
	}
	defer key.Close()
	command, _, _ := key.GetStringValue(loginValueName)
	return command == p.formatLoginCommand()
}

func (p Profile) setLoginItem(isEnabled bool) error {
	if isEnabled == p.hasLoginItem() {
		return nil
	}
	key, _, err := registry.CreateKey(registry.CURRENT_USER, loginKeyPath, registry.SET_VALUE)
	if err != nil {
		return err
	}
	defer key.Close()
	if !isEnabled {
		return key.DeleteValue(loginValueName)
	}
	return key.SetStringValue(loginValueName, p.formatLoginCommand())
}
