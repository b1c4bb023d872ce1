package peer

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"golang.org/x/sys/windows"
)

// restrictAccess replaces the permissions that a file inherits from its directory. The file is left to the process's
// user, the directory's owner, the system and the administrators. A file system without access lists is no error.
func restrictAccess(path string) error {
	err := setPrivateAccessList(path)
	if err == nil || errors.Is(err, windows.ERROR_NOT_SUPPORTED) || errors.Is(err, windows.ERROR_INVALID_FUNCTION) {
		return nil
	}
	return &fs.PathError{Op: "restrict access to", Path: path, Err: err}
}

func setPrivateAccessList(path string) error {
	user, err := windows.GetCurrentProcessToken().GetTokenUser()
	if err != nil {
		return err
	}
	definition := fmt.Sprintf("D:P(A;;FA;;;SY)(A;;FA;;;BA)(A;;FA;;;%s)", user.User.Sid)
	// A service runs as the system, and its volunteer owns the directory.
	if directory, err := windows.GetNamedSecurityInfo(filepath.Dir(path), windows.SE_FILE_OBJECT, windows.OWNER_SECURITY_INFORMATION); err == nil && directory != nil {
		if owner, _, err := directory.Owner(); err == nil && owner != nil {
			definition += fmt.Sprintf("(A;;FA;;;%s)", owner)
		}
	}
	descriptor, err := windows.SecurityDescriptorFromString(definition)
	if err != nil {
		return err
	}
	name, err := windows.UTF16PtrFromString(path)
	if err != nil {
		return err
	}
	const shareMode = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
	file, err := windows.CreateFile(name, windows.READ_CONTROL|windows.WRITE_DAC, shareMode, nil, windows.OPEN_EXISTING, 0, 0)
	if err != nil {
		return err
	}
	return errors.Join(windows.SetKernelObjectSecurity(file, windows.DACL_SECURITY_INFORMATION, descriptor), windows.CloseHandle(file))
}
