package httpheader

// Query parameters of a link that opens the page which prepares a download. Neither is signed.
const (
	// DownloadPageParameter, with the value "true", asks for the page. Only a browser that follows the link gets it.
	DownloadPageParameter = "download_page"
	// DownloadFromParameter marks the page's own request for the file. Its value is the ID of the gateway that prepared it.
	DownloadFromParameter = "download_from"
)
