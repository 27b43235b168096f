"""The files of the read-only status page, and the answer to a browser whose token is refused."""

from __future__ import annotations

import functools
import html
from importlib import resources

from aiohttp import hdrs, web

from refbank.errors import AuthenticationError
from refbank.server.api.routes import READERS, Endpoint

PAGE_FILES = {
    "/": ("index.html", "text/html"),
    "/dashboard.css": ("dashboard.css", "text/css"),
    **{
        f"/{name}": (name, "text/javascript")
        for name in ("dashboard.js", "elements.js", "sections.js")
    },
}
_PAGE_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
        "frame-ancestors 'none'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}
_REFUSAL_PAGE = """<!doctype html>
<html lang="en">
<meta name="viewport" content="width=device-width, initial-scale=1">
<title>refbank status</title>
<h1>refbank</h1>
<p role="alert">The token was refused: {reason}</p>
<p>This page needs the token of a reader or an administrator as its password. An administrator
creates one with <code>refbank credential create NAME --role reader</code>.</p>
<p><a href="/?sign-in">Sign in with another token</a></p>
"""


async def _get_page_file(name: str, content_type: str, _: web.Request) -> web.Response:
    text = resources.files("refbank.server").joinpath("dashboard", name).read_text("utf-8")
    return web.Response(text=text, content_type=content_type, headers=_PAGE_HEADERS)


def list_page_endpoints() -> list[Endpoint]:
    return [
        Endpoint("GET", path, functools.partial(_get_page_file, *file), READERS)
        for path, file in PAGE_FILES.items()
    ]


def adapt_refusal(
    request: web.Request, response: web.Response, error: AuthenticationError
) -> web.Response:
    """Let a browser show why its token was refused.

    A Basic challenge opens a password dialog, which hides the response. So the page's own requests
    get a Bearer challenge, and so does a refused password, unless the user has asked to sign in.
    """
    needs_dialog = "X-Requested-With" not in request.headers
    if request.path == "/" and "text/html" in request.headers.get(hdrs.ACCEPT, ""):
        response.text = _REFUSAL_PAGE.format(reason=html.escape(str(error)))
        response.headers.update({**_PAGE_HEADERS, "Content-Type": "text/html; charset=utf-8"})
        needs_dialog = hdrs.AUTHORIZATION not in request.headers or "sign-in" in request.query
    if not needs_dialog:
        response.headers[hdrs.WWW_AUTHENTICATE] = "Bearer"
    return response
