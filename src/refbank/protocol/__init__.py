"""Messages, manifests and validation shared by the client and the server."""
