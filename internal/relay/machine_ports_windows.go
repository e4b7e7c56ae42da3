package relay

import "os"

// hasOtherLinks returns false, because only a user who may write a file can link to it.
func hasOtherLinks(os.FileInfo) bool { return false }
