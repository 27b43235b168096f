"""The service's aiohttp application: authentication, parameters and responses."""

from __future__ import annotations

import hmac
import logging
import typing
import urllib.parse
from collections.abc import Awaitable, Callable, Mapping

import msgspec
from aiohttp import web

from refbank.errors import (
    AuthenticationError,
    InvalidInputError,
    NotFoundError,
    RefbankError,
    UnavailableError,
)
from refbank.server.api.error_responses import create_error_response
from refbank.server.api.requests import defer_continue, parse_parameters
from refbank.station.service.api import OPERATIONS, Operation, StationApi

Handler = Callable[[web.Request], Awaitable[web.StreamResponse]]
Apis = Mapping[str, StationApi | RefbankError]  # by part type; the error has kept it from opening

HEALTH_PATH = "/health"  # It needs no token, and shows only that the service answers.
_ENCODER = msgspec.json.Encoder(enc_hook=lambda array: array.tolist())  # NaN becomes null.

logger = logging.getLogger(__name__)


def _check_url_encoding(url: str) -> None:
    """aiohttp replaces undecodable bytes, which would make different part IDs equal."""
    try:
        urllib.parse.unquote_to_bytes(url).decode()
    except UnicodeError as error:
        raise InvalidInputError(f"the URL {url!r:.200} is not percent-encoded UTF-8") from error


def _select_api(apis: Apis, part_type: str | None) -> StationApi:
    """With several part types, a default could judge or approve a part on the wrong bank."""
    if part_type is None and len(apis) == 1:
        part_type = next(iter(apis))
    if part_type is None or part_type not in apis:
        raise InvalidInputError(f"part_type={part_type!r:.80}; expected one of {sorted(apis)}")
    if isinstance(api := apis[part_type], RefbankError):
        raise type(api)(f"{api}; restart the service to open part_type={part_type!r} again")
    return api


async def _confirm_health(_: web.Request) -> web.Response:
    return web.json_response({})


def _create_handler(apis: Apis, operation: Operation) -> Handler:
    query_type = typing.get_type_hints(operation.handler)["query"]

    async def handle_request(request: web.Request) -> web.StreamResponse:
        _check_url_encoding(request.raw_path)
        parameters = {**request.query, **request.match_info}
        api = _select_api(apis, parameters.pop("part_type", None))
        query = parse_parameters(parameters, query_type)
        result = await operation.handler(api, request, query)
        if isinstance(result, web.StreamResponse):
            return result
        return web.Response(body=_ENCODER.encode(result), content_type="application/json")

    return handle_request


def _convert_error(request: web.Request, error: Exception) -> RefbankError:
    if isinstance(error, RefbankError):
        return error
    if isinstance(error, web.HTTPNotFound | web.HTTPMethodNotAllowed):
        return NotFoundError(f"no endpoint matches {request.method} {request.path!r:.200}")
    if isinstance(error, OSError):
        return UnavailableError(f"I/O error: {error}")
    logger.error("%s %r failed", request.method, request.path, exc_info=error)
    return RefbankError("internal error; see the service's log")


def create_application(apis: Apis, token: str) -> web.Application:
    @web.middleware
    async def guard_request(request: web.Request, handler: Handler) -> web.StreamResponse:
        if request.match_info.handler is _confirm_health:
            return await handler(request)
        scheme, _, received = request.headers.get("Authorization", "").partition(" ")
        try:
            if scheme.lower() != "bearer" or not hmac.compare_digest(
                received.strip().encode(errors="replace"), token.encode()
            ):
                raise AuthenticationError(
                    "expected the header 'Authorization: Bearer TOKEN' with the content of the "
                    "service's token_file, not the cluster's token"
                )
            return await handler(request)
        except Exception as error:
            response = create_error_response(_convert_error(request, error))
            if isinstance(error, AuthenticationError):
                response.headers["WWW-Authenticate"] = "Bearer"
            return response

    application = web.Application(middlewares=[guard_request])
    application.router.add_get(HEALTH_PATH, _confirm_health)
    for operation in OPERATIONS:
        handler = _create_handler(apis, operation)
        expect_handler = defer_continue if operation.body == "patches" else None
        application.router.add_route(
            operation.method, operation.path, handler, expect_handler=expect_handler
        )
    return application
