"""The console's files, and how a browser signs in and out.

A browser sends the token as the password of HTTP Basic authentication. It adds that to every
request for the node, also to one that another site has caused.
"""

from __future__ import annotations

import contextlib
import html
from importlib import resources

from aiohttp import BasicAuth, hdrs, web

from refbank.errors import AuthenticationError
from refbank.server.api.requests import CREDENTIAL_KEY
from refbank.server.api.routes import READERS, REMOVERS, REVIEWERS, Endpoint

_CONTENT_TYPES = {"html": "text/html", "css": "text/css", "js": "text/javascript"}
PAGE_FILES = {
    "/" + file.name.removesuffix("index.html"): file
    for file in resources.files("refbank.server").joinpath("console").iterdir()
    if file.name.rpartition(".")[2] in _CONTENT_TYPES
}
_CONSOLE_HEADER, _CONSOLE_HEADER_VALUE = "X-Requested-With", "refbank-console"
_SIGN_OUT_COOKIE = "refbank-sign-out"  # The console sets it, and the next refusal deletes it.
_PAGE_HEADERS = {
    "Content-Security-Policy": (
        "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self'; "
        "img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; "
        "require-trusted-types-for 'script'"
    ),
    "X-Content-Type-Options": "nosniff",
    "Cache-Control": "no-cache",
}
_REFUSAL_PAGE = """<!doctype html>
<html lang="en">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta name="color-scheme" content="light dark">
<title>Sign in to refbank</title>
<h1>refbank</h1>
<p role="alert">{notice}</p>
<p>The console needs a token as its password: a reader's to look, or a reviewer's to decide. An
administrator creates one with <code>refbank credential create NAME --role reviewer</code>.</p>
<p><a href="/?sign-in">Sign in</a></p>
"""
_NO_CONSOLE_PAGE = """<!doctype html>
<html lang="en">
<meta name="viewport" content="width=device-width, initial-scale=1">
<meta name="color-scheme" content="light dark">
<title>refbank</title>
<h1>refbank</h1>
<p role="alert">This scoring-only node has no console. Open it at a storage node, such as one of the
<code>endpoints</code> in a reviewer's <code>client.toml</code>.</p>
"""


def _uses_basic_scheme(request: web.Request) -> bool:
    return request.headers.get(hdrs.AUTHORIZATION, "").partition(" ")[0].lower() == "basic"


def _is_console_request(request: web.Request) -> bool:
    return request.headers.get(_CONSOLE_HEADER) == _CONSOLE_HEADER_VALUE


def read_token(request: web.Request) -> str:
    header = request.headers.get(hdrs.AUTHORIZATION, "")
    if _uses_basic_scheme(request):
        with contextlib.suppress(ValueError):
            return str(BasicAuth.decode(header).password)
    return header.partition(" ")[2]


def check_browser_change(request: web.Request, endpoint: Endpoint) -> None:
    """Let a Basic credential change only what a reviewer may, and only from the console.

    Another site cannot set the console's header without a CORS preflight, which no node grants.
    The origin is checked too, in case a proxy does. Over plain HTTP, Sec-Fetch-Site is absent.
    """
    if request.method == "GET" or not _uses_basic_scheme(request):
        return
    origin_host = request.headers.get(hdrs.ORIGIN, "").partition("://")[2]
    default_site = "same-origin" if origin_host == request.host else "cross-site"
    is_same_origin = request.headers.get("Sec-Fetch-Site", default_site) == "same-origin"
    is_decision = endpoint.roles in (REVIEWERS, REMOVERS)
    if not (is_decision and is_same_origin and _is_console_request(request)):
        raise AuthenticationError(
            f"{endpoint.method} {endpoint.path} needs a Bearer token; a Basic credential "
            "authorizes only a reviewer's decision from this node's console"
        )


async def _get_page_file(request: web.Request) -> web.Response:
    if request.path == "/" and _SIGN_OUT_COOKIE in request.cookies:
        raise AuthenticationError("the browser signs out")
    file = PAGE_FILES[request.path]
    content_type = _CONTENT_TYPES[file.name.rpartition(".")[2]]
    text = file.read_text("utf-8")
    return web.Response(text=text, content_type=content_type, headers=_PAGE_HEADERS)


def create_no_console_page() -> web.Response:
    """A scoring-only node must not ask for a token, since it could misuse a reviewer's."""
    return web.Response(
        status=404, text=_NO_CONSOLE_PAGE, content_type="text/html", headers=_PAGE_HEADERS
    )


def list_page_endpoints() -> list[Endpoint]:
    return [Endpoint("GET", path, _get_page_file, READERS) for path in sorted(PAGE_FILES)]


def adapt_refusal(
    request: web.Request, response: web.Response, error: AuthenticationError
) -> web.Response:
    """Let a browser show why its token was refused.

    A Basic challenge makes it forget its credential and open a password dialog, which hides the
    response. So the console's requests get a Bearer challenge, and so does a refused password,
    unless the user has asked to sign in or out.
    """
    needs_dialog = request.method == "GET" and not _is_console_request(request)
    if request.path == "/" and "text/html" in request.headers.get(hdrs.ACCEPT, ""):
        is_signed_out = _SIGN_OUT_COOKIE in request.cookies or not read_token(request)
        reason = str(error)
        if CREDENTIAL_KEY in request and request[CREDENTIAL_KEY].role not in READERS:
            reason = f"a {request[CREDENTIAL_KEY].role}'s token cannot open the console"
        notice = "You are signed out." if is_signed_out else f"The token was refused: {reason}"
        response.text = _REFUSAL_PAGE.format(notice=html.escape(notice))
        response.headers.update({**_PAGE_HEADERS, "Content-Type": "text/html; charset=utf-8"})
        response.del_cookie(_SIGN_OUT_COOKIE)
        needs_dialog = is_signed_out or "sign-in" in request.query
    if not needs_dialog:
        response.headers[hdrs.WWW_AUTHENTICATE] = "Bearer"
    return response
