package wire

import "github.com/selwyn-commons/holdfast/internal/protocol/link"

// ResumeWrite is served by a peer. Those of releases 1 to 3 answer with link.CodeInvalid.
var ResumeWrite = link.Method[ResumeWriteRequest, ResumeWriteResponse]{ID: 440, Name: "ResumeWrite"}

// IsResumable reports whether a file is large enough that its transfer between peers begins with ResumeWrite.
func (f *FileEntry) IsResumable() bool { return f.GetSealedSize() > 4*PartSize }
