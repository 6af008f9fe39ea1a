package bucket

import (
	"errors"
	"io/fs"
	"net/http"
	"syscall"

	"github.com/minio/minio-go/v7"
)

// MayBeDamage reports whether a read failed as that of a damaged object does. Storage that is away for a while can fail so too.
// A link that is slow, a server that is busy and a lack of rights say nothing about the object.
func MayBeDamage(err error) bool {
	if refusal, ok := errors.AsType[minio.ErrorResponse](err); ok {
		// The latter is for an object that has been moved to an archive.
		return refusal.StatusCode == http.StatusInternalServerError || refusal.Code == "InvalidObjectState"
	}
	// A file system gives EBADMSG if a checksum of its own fails.
	return errors.Is(err, syscall.EIO) || errors.Is(err, syscall.EBADMSG)
}

// IsWithheld reports whether a read failed because the reader lacks the right, or the object has been moved to an archive.
// S3 gives the same status for credentials that have expired and for a wrong clock, which may pass before the next write.
func IsWithheld(err error) bool {
	if refusal, ok := errors.AsType[minio.ErrorResponse](err); ok {
		return refusal.Code == "AccessDenied" || refusal.Code == "InvalidObjectState"
	}
	return errors.Is(err, fs.ErrPermission)
}
