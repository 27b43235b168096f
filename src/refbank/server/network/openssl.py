"""TLS through OpenSSL's public C interface, which decrypts a whole part in one call.

`ssl` releases the GIL for each record of 16 kB, so concurrent receivers spend their time exchanging
it. OpenSSL's buffering filter repeats the reads itself. See journal/node-tls.md.
"""

from __future__ import annotations

import contextlib
import ctypes
import functools
import logging
import os
import socket
import ssl
from collections.abc import Callable
from ctypes import c_char_p, c_int, c_long, c_size_t, c_uint64, c_void_p
from pathlib import Path
from typing import Any

from refbank.server.network.libc import get_address
from refbank.server.network.streams import NativeRead, PythonTlsStream, Stream

# The loader returns the copy that `ssl` uses, unless that one is linked statically.
_LIBRARY_NAME = "libssl.so.3"
_SIGNATURES: dict[str, tuple[Any, ...]] = {  # the result, then the parameters
    "TLS_server_method": (c_void_p,),
    "SSL_CTX_new": (c_void_p, c_void_p),
    "SSL_CTX_ctrl": (c_long, c_void_p, c_int, c_long, c_void_p),
    "SSL_CTX_set_options": (c_uint64, c_void_p, c_uint64),
    "SSL_CTX_set_cipher_list": (c_int, c_void_p, c_char_p),
    "SSL_CTX_set_num_tickets": (c_int, c_void_p, c_size_t),
    "SSL_CTX_set_default_read_buffer_len": (None, c_void_p, c_size_t),
    "SSL_CTX_use_certificate_chain_file": (c_int, c_void_p, c_char_p),
    "SSL_CTX_use_PrivateKey_file": (c_int, c_void_p, c_char_p, c_int),
    "BIO_f_buffer": (c_void_p,),
    "BIO_new": (c_void_p, c_void_p),
    "BIO_new_ssl": (c_void_p, c_void_p, c_int),
    "BIO_new_socket": (c_void_p, c_int, c_int),
    "BIO_push": (c_void_p, c_void_p, c_void_p),
    "BIO_read": (c_int, c_void_p, c_void_p, c_int),
    "BIO_write": (c_int, c_void_p, c_char_p, c_int),
    "BIO_ctrl": (c_long, c_void_p, c_int, c_long, c_void_p),
    "BIO_test_flags": (c_int, c_void_p, c_int),
    "BIO_ssl_shutdown": (None, c_void_p),
    "BIO_free_all": (None, c_void_p),
    "ERR_clear_error": (None,),
}
_MAX_SHORT_BYTES = 2**15  # Exchanging the GIL would take longer than such a read or write.
# Constants of ssl.h and bio.h.
_SSL_CTRL_MODE, _SSL_CTRL_SET_READ_AHEAD, _SSL_CTRL_SET_MIN_PROTO_VERSION = 33, 41, 123
_SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER, _SSL_MODE_RELEASE_BUFFERS = 0x2, 0x10
_SSL_FILETYPE_PEM, _BIO_FLAGS_SHOULD_RETRY, _BIO_C_DO_STATE_MACHINE = 1, 0x8, 101
_READ_AHEAD_BYTES = 2**16  # saves all but one of eight system calls

logger = logging.getLogger(__name__)


class _Library:
    def __init__(self) -> None:
        library = ctypes.CDLL(_LIBRARY_NAME)
        for name, signature in _SIGNATURES.items():
            setattr(self, name, ctypes.PYFUNCTYPE(*signature)((name, library)))
            setattr(self, f"{name}_without_gil", ctypes.CFUNCTYPE(*signature)((name, library)))
            setattr(self, f"{name}_address", get_address(library[name]))


class _OpenSslStream(Stream):
    def __init__(self, library: Any, context: int, connection: socket.socket) -> None:
        super().__init__(connection)
        self._library, self._has_failed = library, False
        parts = (
            library.BIO_new(library.BIO_f_buffer()),
            library.BIO_new_ssl(context, 0),
            library.BIO_new_socket(connection.fileno(), 0),
        )
        if not all(parts):
            for part in parts:
                library.BIO_free_all(part)
            raise OSError("OpenSSL cannot allocate a session")
        self._writer = library.BIO_push(parts[1], parts[2])
        self._reader = library.BIO_push(parts[0], self._writer)

    def _check_result(self, bio: int, is_complete: bool) -> None:
        """Record the end of the stream, or a failure that the socket would not signal again."""
        if not (is_complete or self._library.BIO_test_flags(bio, _BIO_FLAGS_SHOULD_RETRY)):
            self._has_failed = True
            self._library.ERR_clear_error()  # Another session on this thread would see the error.
            with contextlib.suppress(OSError):
                self.socket.shutdown(socket.SHUT_RD)

    def _raise_if_failed(self) -> None:
        if self._has_failed:
            raise ConnectionResetError("the TLS session was closed or is invalid")

    def continue_handshake(self) -> bool:
        result = self._library.BIO_ctrl_without_gil(self._writer, _BIO_C_DO_STATE_MACHINE, 0, None)
        self._check_result(self._writer, is_complete := bool(result > 0))
        self._raise_if_failed()
        return is_complete

    def prepare_read(self, buffer: memoryview) -> NativeRead:
        self._raise_if_failed()
        library, address = self._library, ctypes.addressof(ctypes.c_char.from_buffer(buffer))
        cleanup = library.ERR_clear_error_address
        return NativeRead(library.BIO_read_address, self._reader, address, len(buffer), cleanup)

    def finish_read(self, buffer: memoryview, result: int) -> int | None:
        self._check_result(self._reader, result == len(buffer))
        return None if result <= 0 and self._has_failed else max(result, 0)

    def read_into(self, buffer: memoryview) -> int:
        self._raise_if_failed()
        address, library = ctypes.byref(ctypes.c_char.from_buffer(buffer)), self._library
        read = library.BIO_read if len(buffer) <= _MAX_SHORT_BYTES else library.BIO_read_without_gil
        if not (count := self.finish_read(buffer, read(self._reader, address, len(buffer)))):
            self._raise_if_failed()
        return count or 0

    def _send_bytes(self, data: bytes) -> int:
        self._raise_if_failed()
        library, is_short = self._library, len(data) <= _MAX_SHORT_BYTES
        write = library.BIO_write if is_short else library.BIO_write_without_gil
        count: int = write(self._writer, data, len(data))
        self._check_result(self._writer, count > 0)
        self._raise_if_failed()
        return max(count, 0)

    def end_output(self) -> None:
        if not self._has_failed:
            self._library.BIO_ssl_shutdown(self._writer)
            self._library.ERR_clear_error()

    def close(self) -> None:
        # Freeing a session sends its close_notify, which must not follow an aborted response.
        with contextlib.suppress(OSError):
            self.socket.shutdown(socket.SHUT_WR)
        self._library.BIO_free_all(self._reader)
        self._library.ERR_clear_error()
        self._reader, self._has_failed = None, True
        super().close()


def _copy_context(library: Any, source: ssl.SSLContext, certificate: Path, key: Path) -> int:
    """Return a context with the protocol versions, options and ciphers of `source`."""
    context: int = library.SSL_CTX_new(library.TLS_server_method())
    ciphers = ":".join(c["name"] for c in source.get_ciphers() if c["protocol"] != "TLSv1.3")
    version = max(source.minimum_version, ssl.TLSVersion.TLSv1_2)
    if not (
        context
        and library.SSL_CTX_ctrl(context, _SSL_CTRL_SET_MIN_PROTO_VERSION, version, None)
        and library.SSL_CTX_set_cipher_list(context, ciphers.encode())
        and library.SSL_CTX_use_certificate_chain_file(context, os.fsencode(certificate))
        and library.SSL_CTX_use_PrivateKey_file(context, os.fsencode(key), _SSL_FILETYPE_PEM)
    ):
        library.ERR_clear_error()
        raise OSError(f"{_LIBRARY_NAME} refused the settings of `ssl`")
    library.SSL_CTX_set_options(context, source.options)
    library.SSL_CTX_set_num_tickets(context, source.num_tickets)
    mode = _SSL_MODE_ACCEPT_MOVING_WRITE_BUFFER | _SSL_MODE_RELEASE_BUFFERS
    library.SSL_CTX_ctrl(context, _SSL_CTRL_MODE, mode, None)
    library.SSL_CTX_ctrl(context, _SSL_CTRL_SET_READ_AHEAD, 1, None)
    library.SSL_CTX_set_default_read_buffer_len(context, _READ_AHEAD_BYTES)
    return context


def create_tls_factory(certificate: Path, private_key: Path) -> Callable[[socket.socket], Stream]:
    """Return a function that starts the server's side of TLS on a non-blocking socket."""
    context = ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    context.load_cert_chain(certificate, private_key)
    context.options |= ssl.OP_NO_RENEGOTIATION
    context.num_tickets = 0  # No station resumes a session.
    try:
        library = _Library()
        copy = _copy_context(library, context, certificate, private_key)
    except (OSError, AttributeError) as error:
        logger.warning("parts are received more slowly, through Python's ssl module: %s", error)
        return functools.partial(PythonTlsStream, context)
    return functools.partial(_OpenSslStream, library, copy)
