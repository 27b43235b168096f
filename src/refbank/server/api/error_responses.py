"""The HTTP response of an error."""

from __future__ import annotations

import math

from aiohttp import web

from refbank.errors import (
    AuthenticationError,
    OverloadedError,
    RefbankError,
    UnavailableError,
)
from refbank.protocol.messages import ErrorResponse
from refbank.protocol.transport import RETRY_HEADER, SHEDDING_HEADER
from refbank.server.api.requests import create_json_response


def create_error_response(error: RefbankError) -> web.Response:
    message = ErrorResponse(code=error.code, message=str(error))
    response = create_json_response(message, error.http_status)
    if isinstance(error, AuthenticationError):
        response.headers["WWW-Authenticate"] = 'Basic realm="refbank: the token is the password"'
    elif isinstance(error, OverloadedError) and error.retry_seconds is not None:
        response.headers["Retry-After"] = str(math.ceil(error.retry_seconds))
        response.headers[RETRY_HEADER] = f"{error.retry_seconds:g}"
    elif isinstance(error, UnavailableError):
        response.headers["Retry-After"] = "1"
    if isinstance(error, OverloadedError) and error.is_shedding:
        response.headers[SHEDDING_HEADER] = "1"
    return response
