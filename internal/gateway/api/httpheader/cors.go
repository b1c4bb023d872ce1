package httpheader

import "net/http"

// Header values that all responses share. They are never modified.
var (
	wildcardValue        = []string{"*"}
	readMethodsValue     = []string{"GET, HEAD"}
	preflightMaxAgeValue = []string{"86400"}
)

// AllowCrossOriginRead lets a script of any origin read a response and its headers. The values do not depend on the
// request's Origin, so a shared cache needs no Vary. They replace those of a bucket's CORS rule.
func AllowCrossOriginRead(header http.Header) {
	header["Access-Control-Allow-Origin"], header["Access-Control-Expose-Headers"] = wildcardValue, wildcardValue
	delete(header, "Access-Control-Allow-Credentials")
	delete(header, "Vary")
}

// SetPreflightHeaders allows reads with any request header except Authorization, which the wildcard does not cover.
func SetPreflightHeaders(header http.Header) {
	header["Access-Control-Allow-Methods"], header["Access-Control-Allow-Headers"] = readMethodsValue, wildcardValue
	header["Access-Control-Max-Age"] = preflightMaxAgeValue
}
