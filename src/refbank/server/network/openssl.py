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
import time
from collections.abc import Callable
from ctypes import c_char_p, c_int, c_long, c_size_t, c_uint, c_uint64, c_ulong, c_void_p
from pathlib import Path
from typing import Any

import numpy as np

from refbank.protocol.handshakes import NODE_PROTOCOL
from refbank.server.network.libc import get_address
from refbank.server.network.streams import NativeRead, PythonTlsStream, Stream

# The loader returns the copy that `ssl` uses, unless that one is linked statically.
_LIBRARY_NAME = "libssl.so.3"
_SIGNATURES: dict[str, tuple[Any, ...]] = {  # the result, then the parameters
    "TLS_server_method": (c_void_p,),
    "TLS_client_method": (c_void_p,),
    "SSL_CTX_new": (c_void_p, c_void_p),
    "SSL_CTX_ctrl": (c_long, c_void_p, c_int, c_long, c_void_p),
    "SSL_CTX_set_options": (c_uint64, c_void_p, c_uint64),
    "SSL_CTX_set_cipher_list": (c_int, c_void_p, c_char_p),
    "SSL_CTX_set_num_tickets": (c_int, c_void_p, c_size_t),
    "SSL_CTX_set_default_read_buffer_len": (None, c_void_p, c_size_t),
    "SSL_CTX_use_certificate_chain_file": (c_int, c_void_p, c_char_p),
    "SSL_CTX_use_PrivateKey_file": (c_int, c_void_p, c_char_p, c_int),
    "SSL_CTX_load_verify_locations": (c_int, c_void_p, c_char_p, c_char_p),
    "SSL_CTX_set_verify": (None, c_void_p, c_int, c_void_p),
    "SSL_CTX_set_alpn_protos": (c_int, c_void_p, c_char_p, c_uint),
    "SSL_ctrl": (c_long, c_void_p, c_int, c_long, c_char_p),
    "SSL_get0_param": (c_void_p, c_void_p),
    "X509_VERIFY_PARAM_set_flags": (c_int, c_void_p, c_ulong),
    "X509_VERIFY_PARAM_set1_ip_asc": (c_int, c_void_p, c_char_p),
    "X509_VERIFY_PARAM_set1_host": (c_int, c_void_p, c_char_p, c_size_t),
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
_SSL_VERIFY_PEER, _SSL_CTRL_SET_TLSEXT_HOSTNAME, _BIO_C_GET_SSL = 1, 55, 110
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
    def __init__(
        self, library: Any, context: int, connection: socket.socket, *, is_client: bool = False
    ) -> None:
        super().__init__(connection)
        self._library, self._has_failed, self._timeout_seconds = library, False, 0
        parts = (
            library.BIO_new(library.BIO_f_buffer()),
            library.BIO_new_ssl(context, is_client),
            library.BIO_new_socket(connection.fileno(), 0),
        )
        if not all(parts):
            for part in parts:
                library.BIO_free_all(part)
            raise OSError("OpenSSL cannot allocate a session")
        self._writer = library.BIO_push(parts[1], parts[2])
        self._reader = library.BIO_push(parts[0], self._writer)

    def require_host(self, host: str, verify_flags: int) -> None:
        """Make a client's handshake fail unless the certificate names `host`."""
        library, session, name = self._library, c_void_p(), host.encode("idna")
        library.BIO_ctrl(self._writer, _BIO_C_GET_SSL, 0, ctypes.byref(session))
        parameters = library.SSL_get0_param(session)
        is_set = library.X509_VERIFY_PARAM_set_flags(parameters, verify_flags) and (
            library.X509_VERIFY_PARAM_set1_ip_asc(parameters, name)
            or (
                name
                and library.X509_VERIFY_PARAM_set1_host(parameters, name, len(name))
                and library.SSL_ctrl(session, _SSL_CTRL_SET_TLSEXT_HOSTNAME, 0, name)
            )
        )
        library.ERR_clear_error()
        self._has_failed = not is_set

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

    def start_blocking(self, timeout_seconds: int) -> None:
        super().start_blocking(timeout_seconds)
        self._timeout_seconds = timeout_seconds

    def _call_blocking(self, function: Any, bio: int, *arguments: Any) -> int:
        """A signal ends a call like a timeout does, but sooner."""
        deadline = time.monotonic() + self._timeout_seconds / 2
        while time.monotonic() < deadline:
            self._raise_if_failed()
            if (count := int(function(bio, *arguments))) > 0:
                return count
            self._check_result(bio, is_complete=False)
        raise TimeoutError(f"no byte has moved for {self._timeout_seconds} s")

    def _read_blocking(self, buffer: memoryview) -> int:
        address, read = ctypes.c_char.from_buffer(buffer), self._library.BIO_read_without_gil
        return self._call_blocking(read, self._reader, ctypes.byref(address), len(buffer))

    def send_all(self, data: bytes | memoryview) -> None:
        address = c_char_p(np.frombuffer(data, np.uint8).ctypes.data)  # A copy would hold the GIL.
        self._call_blocking(self._library.BIO_write_without_gil, self._writer, address, len(data))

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


def _copy_context(
    library: Any, method: int, source: ssl.SSLContext, load_files: Callable[[int], object]
) -> int:
    """Return a context with the protocol versions, options and ciphers of `source`."""
    context: int = library.SSL_CTX_new(method)
    ciphers = ":".join(c["name"] for c in source.get_ciphers() if c["protocol"] != "TLSv1.3")
    version = max(source.minimum_version, ssl.TLSVersion.TLSv1_2)
    if not (
        context
        and library.SSL_CTX_ctrl(context, _SSL_CTRL_SET_MIN_PROTO_VERSION, version, None)
        and library.SSL_CTX_set_cipher_list(context, ciphers.encode())
        and load_files(context)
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

    def load_files(copy: int) -> object:
        return library.SSL_CTX_use_certificate_chain_file(
            copy, os.fsencode(certificate)
        ) and library.SSL_CTX_use_PrivateKey_file(copy, os.fsencode(private_key), _SSL_FILETYPE_PEM)

    try:
        library: Any = _Library()
        copy = _copy_context(library, library.TLS_server_method(), context, load_files)
    except (OSError, AttributeError) as error:
        logger.warning("parts are received more slowly, through Python's ssl module: %s", error)
        return functools.partial(PythonTlsStream, context)
    return functools.partial(_OpenSslStream, library, copy)


def create_tls_client_factory(
    ca_certificate: Path | str | None,
) -> Callable[[socket.socket, str], Stream]:
    """Return a function that starts a node's client side of TLS with a host, and verifies that."""
    context = ssl.create_default_context(cafile=ca_certificate)
    context.set_alpn_protocols(protocols := ["http/1.1", NODE_PROTOCOL])
    paths = (ca_certificate, None) if ca_certificate else ssl.get_default_verify_paths()[:2]

    def load_files(copy: int) -> object:
        return library.SSL_CTX_load_verify_locations(copy, *(p and os.fsencode(p) for p in paths))

    try:
        library: Any = _Library()
        copy = _copy_context(library, library.TLS_client_method(), context, load_files)
    except (OSError, AttributeError) as error:
        logger.warning("blobs are received more slowly, through Python's ssl module: %s", error)
        return functools.partial(PythonTlsStream, context)
    library.SSL_CTX_set_verify(copy, _SSL_VERIFY_PEER, None)
    encoded = b"".join(bytes([len(name)]) + name.encode() for name in protocols)
    library.SSL_CTX_set_alpn_protos(copy, encoded, len(encoded))

    def create_stream(connection: socket.socket, host: str) -> Stream:
        stream = _OpenSslStream(library, copy, connection, is_client=True)
        stream.require_host(host, context.verify_flags)
        return stream

    return create_stream
