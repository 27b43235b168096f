"""The methods of AsyncClient, with one base class for each area of the API."""
