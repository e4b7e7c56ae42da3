package relay

import (
	"os"

	"golang.org/x/sys/windows"
)

const openWithoutBlocking = 0

// getOwnerID returns -1, as os.Geteuid does.
func getOwnerID(os.FileInfo) int { return -1 }

// hasOtherLinks returns false, because only a user who may write a file can link to it.
func hasOtherLinks(os.FileInfo) bool { return false }

// allowEveryUser lets every account read and write file. The access list that it inherits from %ProgramData% lets only its creator write.
func allowEveryUser(file *os.File) error {
	descriptor, err := windows.SecurityDescriptorFromString("D:(A;;GRGW;;;WD)")
	if err != nil {
		return err
	}
	accessList, _, err := descriptor.DACL()
	if err != nil {
		return err
	}
	return windows.SetNamedSecurityInfo(file.Name(), windows.SE_FILE_OBJECT, windows.DACL_SECURITY_INFORMATION, nil, nil, accessList, nil)
}
