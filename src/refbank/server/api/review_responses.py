"""Reports held and rejected uploads so that programs that know nothing of reviews stay safe.

Such a program sees only the error's code. An upload therefore gets `overloaded`, on which it keeps
the vectors and sends them later, and a lookup gets `not_found`. It would treat any 2xx status as
an acknowledgement, renumber without end on `conflict`, and resend at once on an unknown code.
"""

from __future__ import annotations

from collections.abc import Hashable

import msgspec
from aiohttp import web

from refbank.errors import NotFoundError, OverloadedError, ReviewError
from refbank.protocol.messages import ErrorResponse, ReviewNotice
from refbank.server.api.requests import create_json_response

RESEND_DELAY_SECONDS = 60


def create_review_response(error: ReviewError, *, is_upload: bool) -> web.Response:
    fields = {"contribution_id": error.contribution_id, "state": error.code, "reason": error.reason}
    error_type = OverloadedError if is_upload else NotFoundError
    message = ErrorResponse(
        code=error_type.code, message=str(error), review=msgspec.convert(fields, ReviewNotice)
    )
    response = create_json_response(message, error_type.http_status)
    if is_upload:
        response.headers["Retry-After"] = str(RESEND_DELAY_SECONDS)
    return response


class ResendDelays:
    """Uploads that were not acknowledged within the last RESEND_DELAY_SECONDS.

    After `overloaded`, a client asks for admission before it sends the vectors again. Refusing
    that keeps it from sending a held upload in a loop.
    """

    def __init__(self) -> None:
        self._refused_at: dict[Hashable, float] = {}  # oldest first

    def record_refusal(self, upload_key: Hashable, now: float) -> None:
        self._refused_at.pop(upload_key, None)
        self._refused_at[upload_key] = now
        while not self.is_delayed(oldest := next(iter(self._refused_at)), now):
            del self._refused_at[oldest]

    def is_delayed(self, upload_key: Hashable, now: float) -> bool:
        return now - self._refused_at.get(upload_key, -float("inf")) < RESEND_DELAY_SECONDS
