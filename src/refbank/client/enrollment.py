"""Fetches a client's configuration with a one-time code, before it has a token."""

from __future__ import annotations

import aiohttp
import msgspec

from refbank.errors import UnavailableError
from refbank.protocol.connection import DEFAULT_TIMEOUT_SECONDS, validate_endpoint
from refbank.protocol.enrollment import (
    REDEMPTION_PATH,
    ClientBundle,
    Enrollment,
    decrypt_bundle,
    derive_enrollment_id,
)
from refbank.protocol.messages import ErrorResponse
from refbank.protocol.transport import create_error


async def redeem_code(url: str, code: str) -> ClientBundle:
    """Send one request. The decryption, not a certificate, shows who has answered."""
    path = REDEMPTION_PATH.format(enrollment_id=derive_enrollment_id(code))
    timeout = aiohttp.ClientTimeout(total=DEFAULT_TIMEOUT_SECONDS)
    try:
        async with (
            aiohttp.ClientSession(timeout=timeout) as session,
            session.post(
                validate_endpoint(url) + path, ssl=False, allow_redirects=False
            ) as response,
        ):
            body = await response.read()
        if response.status != 200:
            raise create_error(msgspec.json.decode(body, type=ErrorResponse))
        enrollment = msgspec.json.decode(body, type=Enrollment)
    except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
        raise UnavailableError(
            f"no refbank node has answered at {url} ({error!s:.200}); check the URL, or try another"
        ) from error
    return decrypt_bundle(code, enrollment.encrypted_bundle)
