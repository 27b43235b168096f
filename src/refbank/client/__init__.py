"""Client, AsyncClient and Station. This package never imports the server."""
